# With a standby down, a stall of the primary's disk ends the shard

**Found by** an independent tester (a model), who froze the primary's volume for 8 s. 135fd41f does the same. **It is open.**

**Cause.** A keeper restarts a server that takes 5 s over one of its queries, and then doubts a primary's disk. The two that are left cannot hold an election.

**To try.** While no standby could take over, connect again and wait. The lease lapses by itself. A server that hangs for good must still be restarted, once the third is back.

**Test.** `HungPrimaryTest.itIsWaitedForIfNobodyCouldTakeOver`, which is expected to fail.
