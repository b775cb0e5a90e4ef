# K66: rows are refused until an operator vouches

Found by the developers (models), who listed it as known.

**How it shows.** After a crash with no witness, or a restore of the control plane, reads that rely on a row's own label are refused until `pmesh sql vouch`.

**Test.** `CrashRecoveryTest.crashWithNoWitnessRefusesDoubtfulRowsUntilAnOperatorVouches`.

**Fix, for three copies.** Their keepers ask [the witness](../witness.md), and come back by themselves if two disks are current. `WitnessedCopiesTest` has the power cut and the rollback.

## A server with no keeper stays refused

A volume that was put back to after its last token is the same bytes as one that crashed: `snapshotThatHasTheNewestTokenIsFoundOut` builds the one, and the test above the other. A guard must answer both alike, and has three choices.
Serving rows under their own labels leaks in the first, which is [K27](K27.md) by default. Serving them under the high-water label gives wrong blocks and wrong labels on copies in the second, for good. Refusing is the one that can be undone.

A restored control plane cannot know of a failover after its backup, so a replaced primary looks the same to it as the true one.
