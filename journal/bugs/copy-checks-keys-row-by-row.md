# copy-checks-keys-row-by-row

**Found by** an independent tester (a model), after a report about another database.

**How it showed.** The engine's `COPY FROM` failed with 23503 on a file whose rows referred to later ones. It also stored `b\.` as `b.`.

**Cause.** A load ran as batches of one-row inserts, and PostgreSQL checks a foreign key at the end of each statement.

**Fix.** A table with a foreign key to itself is loaded by one statement over arrays. An end marker inside a line is an error, as in PostgreSQL 18.

**Not chosen.** Sorting parents first fails on cycles, needs the server's idea of equal keys, and changes which row gets which serial number. Trying a part and going on after an error wastes those numbers, and the error carries the table's high-water label.

**Cost.** One more query of the catalog for each load. The rows wait in the node's memory, and count against its sessions' budget.

**Left.** A load past that limit goes in parts, and a row cannot refer to a later part.

**Test.** `CopyTest.aRowMayReferToALaterOneButNotToNone` and `anEndMarkerInsideALineIsNotTakenForADot`.
