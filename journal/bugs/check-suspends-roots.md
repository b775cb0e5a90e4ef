# check-suspends-roots

**Found by** [the promise check](../last-check.md), with seed 4821.

**Cause.** The schedule gives a root 12 s to come back from an old disk, and later empties another root's. For wardens and brokers the check first asks whether a disk may be lost. For roots it trusted the spacing.

The seed's first 85 s were played again, at a load of about 100. The root again asked for admission just as the second was killed. It took 10.3 s from its start to joining, and 2.8 s more to start Raft and ask.
Two other starts of roots took 9 to 10 s to get as far, and two of a service 14 and 26 s. So it is probably no wait of the roots' own, but a JVM's start on a crowded machine. [Thread dumps of starved roots](roots-leaderless-under-load.md) agree.

**Fix,** in the check. While a root whose disk was spoilt has not been a member again, a fault that would spoil another root's disk only kills it. Two bad disks of three are outside the promises, and no limit or time has changed.
Only roots on the same machine know this of each other.

**Result.** That run ended with a verdict, and the roots were not suspended. Nothing leaked or was lost, but it failed: three flows stalled for 22 to 25 s unexcused, and five of `match` were still at the end.
That service had needed 26 s to restart, and was back only 4 s before the load ended.
