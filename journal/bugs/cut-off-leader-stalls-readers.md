# cut-off-leader-stalls-readers, broker-disk-stall-keeps-lead

**Found by** independent testers (models): one with a network cut, one with a journal whose `fsync` hung.

**How it showed.** With a leader cut off from its peers, six consumer groups got nothing from its partition for the 45 s that the cut lasted. With a hung
disk, a broker kept its partitions, and sends waited as long as the disk did.

**Cause.** A broker never doubts itself. Cut off, it answers fetches with no records and no error, so readers have no reason to look for another leader.
With a hung disk its heartbeats go on, so nobody fences it.

**Fix.** One remedy for both. `Fitness` finds a broker unfit if its journal has waited 5 s for the disk, or if it has learnt of no new committed metadata for 5 s.
The controllers commit a record twice a second. An unfit broker closes the connection of each request, and its heartbeats ask to be fenced. It returns by itself.

**Not taken.** Stopping the process: a slow disk that three brokers share would stop them all, and need an operator. The age of the last heartbeat: it stays
young when a hung disk keeps the metadata old. A short `metadata.max.age.ms` in clients: the cut-off broker answers that too, and stock clients would not have it.

**Cost.** With most nodes down, the rest no longer serve reads after 5 s. They could take no write or commit before either.

**Test.** `BrokerFailoverTest`, `FitnessTest`, and `GroupCommitTest.aSyncThatHangsShowsUntilItEnds`. They were not run without the fix. In the finder's script all six groups
now have the record in 1 s. A hung disk needs a preloaded library, and was checked with a script alone: no record got through in 45 s without `Fitness`,
and all did in 4 to 7 s with it, in eight hangs of the journal or the whole folder.
