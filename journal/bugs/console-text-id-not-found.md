# console-text-id-not-found

**Found by** an independent tester (a model), in a browser.

**How it showed.** A search for `member:ann` matched nothing, and records of consent had "no valid label".

**Cause.** The audit indexes a member by her key, and the search took the id as it was typed.

**Fix.** `Search` turns the id into her key, for the commands too.

**Test.** `ConsentAnswersTest` and `ReportTest`.
