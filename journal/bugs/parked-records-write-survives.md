# A parked record's write came back at the next rebuild

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** A handler wrote two keys, and one was too large. The count was 2 in memory and 3 after a rebuild.

**Cause.** Each key was appended on its own.

**Fix.** A call's writes, to all its states, are one transaction.

**Cost.** See [the former owner](former-owner-rolls-state-back.md).

**Test.** `HandlerStateTest.aParkedRecordLeavesNoneOfItsWrites`.
