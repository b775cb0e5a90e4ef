# one-label-beside-another

**Found by** an independent tester (a model), by reading the change that takes the barriers out.

**How it showed.** Two services ran in one JVM. One had `one_label`, and stored a faith in a field. A request of the other read it, and had no label.

**Cause.** A service with `one_label` stamped nothing, though the barriers had stayed for the other's sake. Where they had gone, each enforcer had the label only of what it had held itself.

**Fix.** Such a service stamps its writes for as long as the barriers are in. Once they are out, all enforcers of the JVM share one label.

**Tests.** Both cases of `JvmsTest.oneLabelTakesTheBarriersOutOnlyWhereNoOtherEnforcerHasRun` failed without it.
