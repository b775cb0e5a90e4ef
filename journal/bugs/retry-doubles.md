# A crash made a retried record count twice

**Found by.** Two independent testers (models), with scripts on real clusters. It is also listed as `retried-record-counts-twice`.

**How it showed.** With `transactions` and `retries`, a kill after a failed call gave the outputs a, a, b.

**Cause.** The letter went through a plain producer, and the input's offset was committed later.

**Fix.** The letter and the offset are one transaction. It has a producer of its own, because the application's lacks the
compression and size limit that letters need; the group fences it all the same. A letter that is too large aborts it, and its
pointer gets another.

**Cost.** A transaction for each letter.

**Test.** `InputLastTest.aRetryIsCommittedTogetherWithItsInput` and `aLetterThatIsTooLargeForItsTransactionIsParkedAsAPointer`.
