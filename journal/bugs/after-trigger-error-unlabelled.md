# An `AFTER` trigger's error lacked the label of the row that it quoted

**Found by** an independent tester (a model). Ads updated a public column, and got the faith in the error's detail.

**Cause.** A plan knew what its triggers read only if they also wrote elsewhere.

**Fix.** Each write that fires a trigger keeps all that its triggers read, and `Plan.reach` gives that to errors and conflicts.

**Cost.** Any error of such a write has the sources of those columns.

**Test.** `RaisedErrorsTest`, whose `AFTER` case failed before.
