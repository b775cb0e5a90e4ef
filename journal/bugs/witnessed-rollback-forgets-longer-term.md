# witnessed-rollback-forgets-longer-term

**Found by** an independent tester (a model).

**How it showed.** The roots' volumes were rolled back to before the term went from 5 s to 60 s. A surviving service made them suspend. The resume was acknowledged after 5 s, and a paused service then woke with its old lease and sent religion to ads.

**Cause.** The fix of [restore-forgets-longer-term](restore-forgets-longer-term.md) raised the longest term only where a founding suspends, and not where a holder does.

**Fix.** The command that suspends carries its sender's `--longest-lease-ms`, in a new optional field.

**Cost.** Such a resume waits a minute by default, as others do.

**Test.** `LedgerTest.aRollbackThatAHolderShowsMayHaveLostALongerTerm`.
