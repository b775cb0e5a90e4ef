# K21

**Found by** the authors of the guard, and listed as a limit.

**How it showed.** An update timed out behind a lock that a zone with religion held, and the error was public. So was the timeout of a query that a secret
row had slowed, and the guard's own 40001 for an input whose label rose.

**Cause.** 57014 was among the errors that are about no row, and the guard's own stops bypassed the labelling of errors.

**Fix.** A timeout or cancellation of a write, a locking read or a commit is labelled as a conflict, and so is that 40001. The timeout of another query
has the high-water labels, like any error. A cancelled statement is never run again: if its label cannot be read, it is refused.

**Cost.** One to three more queries after a timeout. A service that may not see the table's labels is blocked in place of the timeout.
`TombstoneTest` locks the guard's own table to force a timeout, and now expects the refusal that names 57014.

**What a holder reads after locking** was first thought to be out of reach. But a read in the same transaction passes through the guard. Before each statement, and before it hands over
a result, a transaction now raises the lock labels of the tables that it holds to its zone's label. That costs two round trips the first time that a guard meets a table with a label,
and later conflicts on the table carry it.

**Test.** `IndirectLabelsTest`: `timeoutBehindASecretLockHasItsLabel`, `timeoutOfAQueryHasTheLabelOfTheRowsThatSlowedIt` and `requestToRunAgainHasTheLabelThatRose`.
Each failed without the fix. So did `conflictHasWhatTheLocksHolderReadAfterLocking`.

## Given up

How long a statement waits is timing, and no label can be on it. A holder that learns a secret elsewhere, and then keeps its lock or not, makes no further call on that connection in the world
where it keeps it. To label that, every rise of a zone would have to wait for a write to each database in which the zone has a transaction, and a zone's label must rise without failing or waiting.
`OpenLeaksTest.timeoutHasWhatTheLocksHolderLearnedElsewhere` shows it. A 40001 for a new stamp may come from any table's floor, so it would need one label for the whole database.

To give each timeout all that the table's writers may hold was weighed too. Carriers may hold anything, so one timeout or `SKIP LOCKED` would give a request every category, and it would write them to its next row for good.
To raise the lock label from a timer, soon after the zone's rise, leaves the same leak to `NOWAIT`.
