# An input was committed though its task's record was too large, or its task object was shared

**Found by** reading the fixes of [K3](K3.md). Both cases were then shown on a real broker.

**How it showed.** A task took "too large" from its send's future and threw or swallowed it: no output, no dead letter, and the input committed. Two calls queued one task object
in a pool that looks at its tasks: both inputs were committed before it ran. It then had no zone, and both sends were refused.

The first version of the test showed the opposite fault. If the consumer saw the failure before the task did, the input was parked although the task then sent a shorter record.

**Cause.** A failure that `Future.get` had thrown counted as dealt with if Kafka could never take the record. Two runs of one object share a ticket, and merging two tickets ended the wait for both.

**Fix.** In a task such a failure stands, unless that same task sends again, which shows that it caught it. It is judged only when the call's tasks have ended.
"Any later send of the call" was turned down, since a batch's other tasks would hide the loss.

`Turns` keeps who waits for each run of a shared object, and takes the nth run that begins for the nth that was handed in. A refusal in that run fails that call.
The inputs then come again one at a time, so the task has a zone. Waiting for all runs together was turned down: an object that is always queued somewhere would never be done.

**Cost.** An input is parked, or its partition stops, if its task catches the failure and sends nothing more, or leaves the replacement to the handler.
A shared object that was taken out of its pool by hand leaves the count one too high, so a later call may wait 30 s for it.

**Test.** `HandlerTasksTest.anInputIsParkedIfItsTaskLeftARecordThatIsTooLarge`, `eachRunOfOneTaskObjectIsWaitedFor` and `inputsComeAgainIfTheirCallsSharedATaskObjectAndSoItHadNoZone`. All seven cases failed without the fix.
