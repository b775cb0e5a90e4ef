# console-export-grows

**Found by** an independent tester (a model), in a browser.

**How it showed.** A search with Until tomorrow showed 50 rows, and its export had 65.

**Cause.** The search's end was fixed at its own moment only when Until was empty.

**Fix.** It is the earlier of the two. It costs nothing.

**Test.** The last step of `TrueAnswersTest.anExportHoldsTheSearchOnScreen`, which fails without it.
