# Waiting for wardens after a cold start

**Problem.** Roots whose volumes were all rolled back gave leases under an old policy until a node with a newer disk called ([K58](bugs/K58.md)). They cannot tell a rollback from a power cut, but a warden that answered a later fence can.

| Option | Outcome |
| --- | --- |
| Wait for every warden and store | One dead machine would keep a site from starting after a power cut |
| Wait for a fixed time | It narrows the window, and closes nothing |
| Wait for one warden of each cell | It may be the one that missed the fence. The model fails |
| **Wait for most wardens of each cell** | Chosen. The model holds in 1,107 states |

The founding's seed lists the awaited wardens in the directory, so that a root which restarts meanwhile waits too. Each commits the position on its disk, which suspends the roots or strikes it off.
`policy apply --resume --without-audit` excuses a cell that is gone, and [makes up for a rollback](bugs/resume-skips-recovery.md) that it might have shown. No database needs a vouch. No later start waits for that cell until most of its wardens have called again.

Three cases wait for nobody, since there is nothing to learn:

- A warden that is itself a founder. Its disk went back with the log, or else it hands nothing down. So three roots that are the only cell start as fast as before.
- A cold start in which most founders' processes have been members, as after lost elections or `add-roots`. Each commit is on one of them.
- Two of three that rejoin by a farewell. The heir has run throughout, and knows the other's disk. The first version [missed this](bugs/root-restart-awaits-lost-cell.md).

**Cost.** After a power cut, leases wait for two wardens of every cell, and for an admin if a cell is gone.

**Left.** A change that no majority of any cell saw, or whose witnesses all went back too, is noticed only when a store or an enforcer that has it calls.
