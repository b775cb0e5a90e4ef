# policy-on-empty-roots-wins

**Found by** the developers (models), who listed it as known.

**How it showed.** All roots came up on empty folders, and an admin applied a policy. A root on its real disk then joined them and set that disk aside, with every tightening on it.

**Cause.** Only a group with no policy was taken for a mistake.

**Fix.** A disk that has a policy of another lineage is a *rival* (`ColdStart.isRival`). Its root does not join, the running roots suspend, and no group is founded on rival disks.
The operator restarts all roots on their real folders, or resumes, which chooses the new control plane.

**Not taken.** Letting most disks decide at a cold start. Two old disks would then undo months of a control plane that was founded on purpose.

**A wrong guess.** The first test put the real folders back one at a time, and got no lease: a warden keeps the lineage that it first heard. So the advice is to restart all together.

**The rest.** Until a real disk was back, nothing told a second control plane from a first. Now empty roots wait for [an admin's order](../explicit-founding.md), and `FoundingTest` has taken the place of the expected failure.

**Cost.** One disk of a former control plane stops leases until a resume, and a cold start until its folder is moved away.

**Test.** `EmptyRootsWinTest`, which was expected to fail before, `ColdStartTest` and `starts.pml`.
