# A chmod, or `FIRST 1 (b)`, closed tables for good

**Found by** an independent tester (a model).

**How it showed.** After `chmod -R` of a data folder, or a failover to the standby of `FIRST 1 (b)`, every row had its table's high-water label, and no vouch lifted that.

**Cause.** Guards and keepers knew a folder by the change time of `PG_VERSION`, which a new mode or owner moves. Kubernetes sets those at every mount. The roots and brokers go by an inode, and were not affected.
The list of standbys was compared with a name as plain text.

**Fix.** Guards go by the file's modification time, since SQL shows no inode, and keepers by that and the inode. Marks and ledgers with the old time are still recognised, and rewritten.
`StandbyList` parses the setting. A promoted standby that every commit needed keeps its labels. One that was only among those listed is in doubt, which an operator can lift.

**Cost.** A lone server's copy that keeps its times is no longer known as one. It needs no such sign: a copy of a stopped server lacks the token that begins each later run, and one of a running server has to recover, and is in doubt.
A backup that is restored by hand, and is older than a vouch that followed a restore of the roots, needs `touch PG_VERSION`.

**Test.** `SameServerTest` and `StandbyListTest`. `WitnessedCopiesTest` moves the change times of three copies.
