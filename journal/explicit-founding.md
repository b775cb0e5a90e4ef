# Founding is explicit

**Problem.** Three roots on empty folders founded a control plane by themselves. After a lost volume or a wrong mount, the next `policy apply` of a deployment script
then succeeded, with no approvals, no members' choices and no record of what peers had been sent. A test that was expected to fail showed it.

| Option | Why not, or why |
| --- | --- |
| A flag such as `--found` | It stays in the unit file, and founds again on the day that the disks are lost. |
| A flag with a token that the roots mark as used | The mark is on the disks that were lost. |
| A flag with a date | It founds again within the date, and needs clocks. |
| A file in the folder, which the founding deletes | Provisioning makes it again on a new volume, and an early snapshot has it. |
| An admin's call, kept in memory | Chosen. Nothing that starts a node can give the order. |

**Each root must be told.** The first plan was to tell one. But then `pmesh up` on one replaced machine would found for two old ones whose disks were not mounted,
and a root that froze with an order could found long after the others had served and lost their disks. With all told, each machine's `up` tells only its own roots and waits for no other.
The command first checks that all answer and none has a policy, so that it leaves no order lying about. An order ends when its root first serves.

**The proof of first use counts as an order.** Only the process that has just made the authority has it, and it is never stored. So tests and benchmarks that make their own authority needed no change.

**A trap.** A cluster's folder had a mark `new` already, and it looked right for this. But the manual tells operators to put that mark back to get an empty database, which would then have founded too. So there is a second mark.

**Joining takes no order.** An empty root is admitted by a running majority, and catches up before it votes. It can lose nothing that way, and a replaced machine comes back with no person.

**Left.** A script that runs `pmesh control found` with an admin's key on every start founds after a loss, as any admin may. The command fails while there is a policy, so such a script is noticed on its second run.

**Tests.** `FoundingTest`, `ColdStartTest.emptyRootsFoundOnlyOnceEachIsTold` and `UpDownTest.upFoundsAControlPlaneOnlyForANewFolder`. The older tests that start all roots empty now give the order, and assert what they did.
