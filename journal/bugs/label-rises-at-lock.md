# label-rises-at-lock

**Found by** the authors of the guard, and listed as a limit.

**How it showed.** A locking query chose its rows by another table's row, which gained `religion` just after the guard had looked. Ads met the lock, and the error was public.

**Cause.** The lock label is raised before the statement, from a probe that is older than the statement's snapshot.

**Fix.** Before such a statement first runs, the guard links each of its tables to the others. A conflict then also carries the high-water labels of the linked tables, as they are at the conflict.

**Not taken.** Reading the inputs again after the statement. The conflict can come while that still waits for its next row.

**Cost.** One more write for each new pair of tables. Conflicts carry a linked table's whole label, where they had that of the rows in range.

**Test.** `LabelsReadApartTest.aConflictHasALabelThatRoseJustBeforeTheLock`.
