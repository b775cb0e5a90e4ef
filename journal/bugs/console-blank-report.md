# console-blank-report

**Found by** an independent tester (a model), in a browser.

**How it showed.** The page of observed flows was empty for 40 s, which read as "nothing would break".

**Cause.** It showed nothing until the report came.

**Fix.** It says that it is looking.

**Test.** None.
