# Inputs were committed while their outputs sat in the application's own transaction

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** A handler committed its own transaction at every tenth record. A kill after the 15th lost five outputs.

**Cause.** A send in any transaction was left out of the call's outputs, which is right only for the consumer's own.

**Fix.** The call is unconfirmed until that transaction commits. If other code aborts it, or it outlasts its timeout, the consumer
goes back. A call that aborts its own sends has given them up. Refusing such sends was simpler, but would have stopped programs
that work. After going back the consumer usually waits for each call; it must not here, since a later call makes the commit.

**Cost.** A call that writes keyed state, or runs in `transactions`, cannot leave the commit to a later call: it fails with an
error that says so, and comes again. A shared transaction whose commit is always blocked now repeats its inputs, where it lost
them.

**Test.** `InputLastTest.inputsWaitForTheApplicationsOwnTransactionAndComeAgainIfItIsAborted` and
`aCallThatAbortsItsOwnTransactionIsDone`.
