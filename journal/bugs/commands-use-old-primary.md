# Commands worked on the old primary

Found by an independent tester (a model).

**How it showed.** With a replaced primary up again, `status` said to rebuild the true one, and `policy apply` hung and left a dropped service its role.

**Cause.** Only guards asked the control plane's mark. Commands took the first server that called itself a primary.

**Fix.** `RestoreToken.standing` is the one verdict. Guards act on it, and `ShardCheck` gives it to every command. Two primaries that the mark cannot tell apart are refused. Changes of roles give up after 10 s.

**What was wrong on the way.** The report said that only commands were affected. The new test showed that a running guard's connection for tokens also went to the old primary, and hung there. It now checks the server first.

**Cost.** A command connects to each server, and asks the control plane. If that is down, it waits 6 s and goes on with a sole primary.

**Test.** `OldPrimaryTest.commandsFindTheNewPrimaryAndNameTheOldOne`, `TwoServersTest`. The first failed when `ShardCheck` did not ask the mark.
