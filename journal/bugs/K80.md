# K80, console-history-lags

**Found by** CI, which failed on `TrueAnswersTest.thePolicyViewFollowsAChangeMadeElsewhere`. An independent tester (a model) read the cause.

**How it showed.** The editor had version 2's text beside a history that ended at version 1.

**Cause.** `policy.js` read the history, drew it, and then read the policy. A version could commit in between, and two openings could overtake each other.

**Fix.** The page reads the policy first, cuts the history to that version, and draws both at once. An opening that has been overtaken draws nothing.
The failing test is unchanged.

**Cost.** None.

**Test.** `PolicyPageTest.aVersionThatCommitsBetweenTwoReadsIsInBothTextAndHistoryOrInNeither` holds the page's calls and commits between them. It fails on the old page.

Three other waits in the console's tests could fail by chance. Two looked at a fence that waits one term of 5 s, and now have a term of 30 s. One read the
badge without waiting, though one slow status call changes it. One could click the history of an earlier visit, and now waits for version 2 first.
