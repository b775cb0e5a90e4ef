# late-row-closes-table

**Found by** the developers.

**How it showed.** A client with no guard inserted a row of a member who was erased and had granted since. Guards refused the whole table until an admin repeated the erasures.

**Cause.** The database knows who was erased, and not who has granted. It noted only that some such row had come.

**Fix.** It notes the id. A guard goes on if none of those is erased now, and takes them off the database's list, so that their next rows cost nothing.

**What is left.** The row of a member who is still erased closes its table, as do 10,000 such rows that no guard has met yet.

| Option | Against |
| --- | --- |
| The database rejects the insert | Its list is behind each grant, so it would also reject a member who has returned, and fail a whole restore |
| The guard deletes the row | That is a declassification, which takes an operator |
| Reads leave her out | Only some scans can, and a write that meets her row would tell of it |

**Test.** `ErasureTest.aRowPastTheGuardOfOneWhoHasGrantedSinceClosesNothing`, whose last assertion is expected to fail.
