# console-silent-role

**Found by** an independent tester (a model), in a browser.

**How it showed.** An admin who opened `#audit` got Flows, with no word of why. The router fell back in silence.

**Fix.** The page says that the audit is for auditors. It costs nothing.

**Test.** `TrueAnswersTest.anAdminIsToldThatTheAuditIsForAuditors`, which fails on the old page.
