# restore-shuts-out-renamed-cell

**Found by** an independent tester (a model).

**How it showed.** A cell's three wardens were replaced one by one after a backup. The restored roots refused them, and no resume could read their audit.

**Cause.** A cell's wardens must share a name with the former ones, and the steps between were lost.

**Fix.** A warden says whether its disk once had the cell so. Roots take that word while they are suspended, or have excused the cell.

**Left.** The warden forgets it once it has heard the restored roots and restarts.

**Test.** `AwaitedWardensTest`.
