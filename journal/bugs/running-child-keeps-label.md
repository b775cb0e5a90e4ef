# running-child-keeps-label

**Found by** the author of [peers' memory](../peer-memory.md), by reading.

**How it showed.** A child wrote to a file. Its command was then listed, or listed for more, or lost `stateless`. Another run could now give the command a faith, and the first could
write that to its file, which still had the label of the start.

**Cause.** Output that no read asks about was checked and labelled once.

**Fix.** `RunningChildren` repeats that check under each new policy, within 100 ms, and kills a child that fails it, with its offspring. The first sender of a category waits 2 s.
A process that loses its lease kills those whose command remembers. For any other it labels the files when its next lease comes, also if the child has ended.

**What is left.** No enforcer runs in the child. So nothing follows the policy for one that outlives its enforcer or whose JVM is frozen, nor, until the next lease, for one whose command
begins to remember while the process is cut off. To close that, every child's output would need every label from its start, or every outage would have to kill `tar`.

**Test.** `RepliesTest.aRunningChildFollowsItsEntry`.
