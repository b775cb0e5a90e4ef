# K58

**Found by** the developers, and listed as known.

**How it showed.** With every root's folder copied back, and no enforcer left, the roots served an old policy.

**Cause.** A copy of a log vouched for as much as the log.

**Fix, for copies of files.** Each store has an empty file that is named after its own inode (`Birthmark`). If the name and the inode differ on every log that is
heard, the roots start suspended. One original among them is enough, so roots can move to new disks one at a time.

**Not taken.** The time of the last change of the inode cannot be copied at all. But `chown -R` changes it, as some orchestrators do at each mount, and every power
cut would then need an operator.

**Why the roots alone cannot see a snapshot.** Let the power fail, and take snapshots of all volumes. In one world the roots start from them at once. In another they start, commit a
tightening, lose power with all their clients, and are rolled back. The roots then read the same bytes and hear the same peers in both, and the clock cannot tell a long
outage from a second life. They must serve in the first, as a power cut needs no operator. So they serve in the second.

**Fix, for snapshots.** Wardens keep their highest version on disk, and brokers and keepers a count that the roots confirmed. Roots that have less are suspended, however late that witness comes.
[The design](../witness.md) says what it cannot see.

**Cost.** Copying all folders of a stopped cluster now takes `--resume`, and vouching for its databases. So does a power cut on a file system that does not keep its
inode numbers. A store gets its mark at the first start of this release.

**Test.** `EmptyStartTest.foldersThatAreAllCopiedBackServeNoOldPolicy`. Its case was expected to fail before. `WardensWitnessTest` and `WitnessedRootsTest` have copies that keep the inode.
They replace an expected failure that rolled back every disk there was, which nothing can notice.

**Fix, for the time until a witness calls.** Roots that start from their disks grant nothing until most wardens of each cell have shown their positions. [The design](../awaited-wardens.md) has the options and the cost.
`UnseenLossesTest` was expected to fail before, and `starts.pml` fails without the wait or with one warden of three.

**Left.** Roots and wardens that all go back together. `UnwitnessedLossesTest` is expected to fail.
