# copied-cluster-cannot-come-up

**Found by** an independent tester (a model), on the fix for [K58](K58.md).

**How it showed.** `pmesh up --policy` on a copied folder said to run `policy apply --resume`, and stopped the cluster that this needs.

**Cause.** Any failure of `up` ended its nodes.

**Fix.** They stay up if the roots of a folder that was in use turn the policy down. The manual says that a copy comes up suspended.

**Not taken.** Asking the roots at each `up`, so that a plain one would say so too. They may not have founded their group yet, and `status` says it.

**Cost.** None.

**Test.** `UpDownTest.aClusterWhoseFolderWasCopiedStaysUpToBeResumed`. That failed without the fix. The finder's script was not run again.
