# new-wardens-not-heard

**Found by** an independent tester (a model), as a fault of a new fix.

**How it showed.** Two lost wardens were replaced under new names after a power cut, and the roots went on waiting for the old ones.

**Cause.** The list of [awaited wardens](../awaited-wardens.md) was fixed at the founding.

**Fix.** New wardens of an awaited cell take their places in it. An empty one counts as heard under any name, as it is the operator's word that the old disk is lost.

**Test.** `AwaitedWardensTest`.
