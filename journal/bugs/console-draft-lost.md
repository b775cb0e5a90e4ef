# console-draft-lost

**Found by** an independent tester (a model), in a browser.

**How it showed.** When a sign-in ended, the page showed a bare "Sign in" and the draft was gone.

**Cause.** The page reloads on a 401, so that one caller's data cannot stay for the next, and it kept nothing.

**Fix.** It leaves the reason and the draft in the tab's own storage. The draft goes back only to the same caller, and signing out keeps none.

**Cost.** A draft stays in the tab until it is closed or somebody signs in.

**Test.** `PolicyPageTest.aDraftOutlivesItsSignInForTheSameCallerOnly`, which fails on the old page.
