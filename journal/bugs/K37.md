# Keyed state without transactions counted twice after a crash

**Fixed.** A commit whose label has risen aborts and throws `TransactionAbortableException`, so no offset that was told belongs to a transaction that seems to have committed.
The copies, their cap of 32 MB and the reading back from brokers are deleted.

A caller that tries again in its zone succeeds. A handler's next call starts low again and would abort for ever, which is why this was once turned down. Three cures were weighed:

| Option | Why not |
| --- | --- |
| The producer gives its next transaction the label | That may be another request's, whose public records would then miss ads. |
| The next call's zone starts with the label | A handler that calls ads before it reads the secret would be blocked. |
| **The next call's records in a transaction get the label, by topic** | Chosen. |

**Cost.** A handler that sends and then reads runs twice. A transaction that several requests fill under different labels, outside a consumer, no longer commits.

**Test.** `DecisionTest`. Its two tests of the copies went with them.

## Before that

**Found by.** It was a known limit at 175101c.

**How it showed.** Records since the last commit counted again.

**Cause.** The state was written at once, and the offset later.

**Fix.** They are one transaction: see [the former owner](former-owner-rolls-state-back.md). A commit that is still under way is
waited for first, or it could move the offset back.

A transaction that is made again under a higher label has other offsets than its futures gave. Once it has committed, they now give the new ones.
At first that left out those over 32 MB, which let go of their futures to save memory. They now hold them weakly.

**Cost.** A transaction for each call that writes state.

**Test.** `HandlerStateTest.withoutTransactionsAWriteIsCommittedWithItsInput` and `DecisionTest.afterItsCommitAFutureGivesTheOffsetThatReadersSee`.
`OpenBugsTest.aTransactionThatIsMadeAgainHasOtherOffsetsThanItsFuturesGave` is expected to fail.
The offsets in `DecisionTest.aTransactionTooLargeToCopyGetsTheLabelOfItsCommitToo` were wrong without the fix.

## Given up

An offset that was taken before the commit, as by a callback. No fix keeps both promises. The offset is told before the label is known, and a stored record cannot
change its label. Holding sends until the commit would hang each `send(...).get()`, and failing the commit would refuse an allowed flow. Kafka shows every aborted record to `read_uncommitted`.
