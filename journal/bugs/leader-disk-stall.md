# A leader that committed nothing kept leading

Also deaf-leader. **Found by** independent testers (models), once with a leader whose `fsync` hung and once with one whose port was
firewalled. No policy could be applied and the registry was silent for as long as they waited, while every health check passed.

**Cause.** Raft judges a leader by its heartbeats, and in both cases those went on. Health looked only at a root's phase.

**Fix.** One remedy for both, at the followers. Each member's `Pulse` commits an empty command every second. After two failures in a row
through the same leader, 6 s in all, it takes no entries or vote requests from that leader for 10 s. If a majority does so, Raft elects
another. A lone follower with a fault of its own changes nothing. A member that has seen no commit through for 10 s shows as `stalled`,
and fails `status` and `/health/ready`.

**Considered.** Having the leader step down when its flush index stands still. That misses the deaf leader, and stepping down writes to the
stalled disk.

**Later.** A leader that sees a majority of the others store an entry 1 s before it now [asks one to take over](../slow-fences.md), which writes nothing. `ReplicaTest` stalls its log's thread.

**Cost.** One log entry a second for each root. Commits still stop for about 8 s. The simulation has its own stand-in for Raft, so it does
not run `Pulse`. To Raft, shunning is only the loss of messages, which the simulation does inject.

**Test.** `ProgressTest.aLeaderThatNobodyCanCallIsReplacedAndSaysThatItIsStalled`. The stalled disk needs a preloaded library, and was
checked with the tester's script alone.
