# kafka-retry-counts-state-twice

**Found by** an independent tester (a model). It is what the fix of [retry-doubles](retry-doubles.md) left.

**How it showed.** With `retries` and no `transactions`, a kill after a failed call made keyed state count 3 for 2 records.

**Cause.** Only with `transactions` was a retry committed with its input's offset. The successor handled both the input and the retry.

**Fix.** Every consumer with `retries` sends its letters in such a transaction, after the outputs of earlier calls are stored. While those wait for a transaction of the
application's own, the offset is left out, since only a later call may commit that. Such a consumer cannot write state either.

**Cost.** A transaction for each letter, and a wait for earlier outputs.

**Test.** `InputLastTest.withoutTransactionsARetryIsCommittedWithItsInputAndAfterEarlierOutputs` failed without the fix.
