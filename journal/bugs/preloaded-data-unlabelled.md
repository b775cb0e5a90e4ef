# preloaded-data-unlabelled

**Found by** an independent tester (a model).

**How it showed.** Faiths that a service loaded in its constructor or a static field reached ads.

**Cause.** The count of a thread's reads left out zones that had closed, so an initialiser seemed to have read nothing. A constructor's stores had no barrier, and a scope's result had no label in a method whose variables are not tracked.

**Fix.** To leave a labelled zone counts as a read. In no zone, a constructor's stores are stamped, and all stores have the label of what scopes have returned to untracked methods. See [the decision](../objects-made-for-frameworks.md).

**Its cost.** A look at the thread's zone for each store of a constructor, and a test of one bit for each load of a final field. A `main` that takes labelled data through an interface labels all that it makes afterwards.

**Test.** `PreloadedTest`.
