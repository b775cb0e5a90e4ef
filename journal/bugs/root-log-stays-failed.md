# A root whose disk failed for a moment never logged again

Also root-log-failed. **Found by** two independent testers (models), with a full disk and with a limit on file size. The root stayed a
`member` and ready. The loss of one other root then stopped all commits.

**Cause.** `Replica.isAlive` assumed that Ratis shuts down after a disk error. Ratis 3.3 keeps the error, fails every later append, and
stays up. It only tells the state machine, which did not listen.

**Fix.** `LedgerMachine.notifyLogFailed` ends the incarnation, and the root joins again on a new store. Meanwhile it is not a member, so
`status` and `/health/ready` fail.

**Cost.** None while disks work.

**Test.** `RootFaultsTest.aRootWhoseLogHasFailedJoinsAgain`.
