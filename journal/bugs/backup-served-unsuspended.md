# A backup's old policy was served without `--resume`

**Found by** an independent tester (a model). All root disks were lost, a supervisor started the roots empty once, and the operator then
restored a backup on one root. The roots served the backup's policy at once, and religion reached ads although a later version forbade it.

**Cause.** `ColdStart.plan` called a founding lossy by counting disks that had any log. The two logs of the empty start vouched for a backup
that had nothing to do with them. With a lower epoch the backup lost to them, and was ignored in silence.

**Fix.** A disk's position names its lineage, its policy version and its *branch*, which changes whenever commits may have been lost. Only
logs of the source's branch vouch for it, and nothing vouches for a backup. A branch with no policy outranks nothing. A backup beats a log
that has a lower epoch or a lower version, so a newer backup also exposes old folders. A backup that is not used is logged.

**What did not work.**
- "A log with no policy is no witness" was the first idea. A follower that has only missed version 1 is a true witness, and without it one
  empty disk would suspend the roots.
- Letting the majority's lineage win hands the decision to the two empty-founded disks.
- The simulation, extended by restores, broke the first version at seeds 1825 and 1930: four of five empty-founded roots started without
  the fifth, which had the backup and then joined them. So roots with no policy now wait for all.

**Cost.** New fields in reports and snapshots, which older states leave at zero. Before the first policy, a cold start needs five of five.

**Tests.** `RevivalTest.neitherAnEmptyStartNorAnOldDiskRevivesTheOldPolicy`, `ColdStartTest`, the simulation's `Restore`, and `restores.pml`.
