# running-child-keeps-label

**Found by** the author of [peers' memory](../peer-memory.md), by reading.

**How it showed.** A child wrote to a file. Its command was then listed, or listed for more, or lost `stateless`. Another run could now give the command a faith, and the first could
write that to its file, which still had the label of the start.

**Cause.** Output that no read asks about was checked and labelled once.

**The first fix only narrowed it.** `RunningChildren` repeated the check every 100 ms, and killed a child that failed it. The child still held the file, so nothing followed the policy
while the JVM was frozen or cut off, or once it had ended. We wrongly thought that to close this, every output would need every label, or every outage would have to kill `tar`.

**Fix.** A child no longer gets the file, the log or the next child's input. It gets a pipe, and a `Relay` writes each piece on as the service's own code would, under the policy and lease of that moment.
With a frozen JVM or no lease the child waits, and once the enforcer has closed its pipe breaks. `RunningChildren` and the search of `/proc` for a child's files are deleted.

**Cost.** A thread and a copy for each such output. A child that inherits its output sees no terminal. One that is to outlive the service must open its own file, which is then judged by its place.
`Process.waitFor` waits for the relay, and [so does a `ProcessHandle`](handle-ends-before-output.md).

**Not taken.** To name the command in the file's attributes, and have each reader ask what it remembers, needs no relay. But the bytes would still arrive in a place that is listed for less.

**Test.** `RepliesTest.aRunningChildFollowsItsEntry` and the two after it.
