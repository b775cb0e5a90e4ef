# Six small faults of the console

**Found by** an independent tester (a model). It used the page in a browser.

| Bug | How it showed | Fix |
| --- | --- | --- |
| console-none-behind | "0 enforcer leases are behind", beside a fence that waited for a reserve | The count shows only if there are any |
| console-stale-views | A member's card still allowed ads after `opt_in` | Consent and Observed give their time, and ask again at each new version |
| console-blank-report | Observed was empty for 40 s, which read as "nothing would break" | It says that it is looking |
| console-text-id-not-found | `member:ann` matched nothing, and consent records had "no valid label" | `Search` turns the id into her key, for the commands too |
| console-wrong-advice | "This console is busy" with two nodes down, and a tab that refused owners | The message names both causes, and the tab is hidden |
| console-input-slips | `2027-01-09T14:13` was refused, a future time and a misspelt name gave empty answers, and an error outlived its typo | The time is taken as UTC, the others get an error or a hint, and typing clears the error |

**Test.** `ConsentAnswersTest` and `ReportTest`. The count, the waiting text, the busy message and the cleared error have no test.
