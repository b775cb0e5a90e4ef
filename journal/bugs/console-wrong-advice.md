# console-wrong-advice

**Found by** an independent tester (a model), in a browser.

**How it showed.** With two nodes down the page said "This console is busy", and it offered owners a tab that refused them.

**Cause.** One message stood for two causes, and the tab did not depend on the role.

**Fix.** The message names both causes, and the tab is hidden.

**Test.** `ConsentAnswersTest`, for the tab only.
