# observed-audit-holds-data

**Found by** the developers (models), who listed it as known. It is open.

**How it shows.** An observing service writes to a folder that is named after a faith. The record of that unlisted exit has the folder's name.

**What was weighed.** None of these was built.

| Option | Why not |
| --- | --- |
| A keyed hash of each name that labelled code chose | Only labelled code is ever observed, so that is every name. `policy observed` could no longer say what to list, or see that a finding is cured |
| The name only if public code has used it too | A cache that only requests use would never be named |
| The hash in the audit, and the name in the process's log | It moves the data to a place with more readers |

A label belongs to a request, and not to a string. So nothing tells a configured address from one that was made of a member's data, and any report that names the first names the second.

**Test.** `ExitsOpenBugsTest.theRecordOfAnObservedExitHoldsNoData` is expected to fail.
