# child-inherits-log

**Found by** an independent tester (a model).

**How it showed.** A child with `Redirect.INHERIT` was fed a faith, and printed it in the service's log, a sink for ads.

**Cause.** Only redirects to files were checked.

**Fix.** An inherited output or error is checked against `log:SERVICE`, at the start and at each write.

**Cost.** Such a child needs the log listed, even if it prints nothing.

**Test.** `ReadBackTest.aChildThatSharesTheLogIsCheckedAgainstIt`. It failed without the fix.
