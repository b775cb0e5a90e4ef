# old-copy-is-nobodys

**Found by** an independent tester (a model).

**How it showed.** A table gained a category, and a row that a service had cached before passed her withdrawal.

**Cause.** The process gained that category as nobody's data. A new entry in `subjects` outdated no process at all.

**Fix.** It gains the category with unknown members. An entry that names members in what was nobody's now outdates the services that may hold it.

**Cost.** Until they restart, those services send nothing to a purpose under `consent`, and one that has such a purpose itself sends nothing at all.

**Test.** `CopiesTest.whatWasReadAsNobodysHasUnknownMembersOnceItsTableNamesThem` and `ProcessLabelTest`.
