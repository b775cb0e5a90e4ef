# returned-pair-never-read

**Found by** an independent tester (a model), as a fault of [a new fix](resume-needs-third-warden.md).

**How it showed.** Two wardens of an excused cell returned without the third. Leases went on, and a withdrawal on both their disks was ignored.

**Cause.** Such wardens had stopped all leases for good, and the fix kept them silent until they could answer for the whole cell.

**Fix.** Each says once that it is back but behind. The roots pause leases, read what is there, and keep the cell excused until it is whole. A word that comes during a reading is rejected and repeated, as that reading may have missed its warden.

**Test.** `HalfCellTest.twoWardensThatRestartedWithoutTheThirdGiveWhatTheyHaveAndHoldUpNoLease`, with a late pair.
