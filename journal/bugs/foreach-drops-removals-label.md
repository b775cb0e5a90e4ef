# `forEach` dropped the label of a removal

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** A request with a faith removed a member. A timer found who was missing, and ads read that as public.

**Cause.** Only entries with a value were checked and joined.

**Fix.** Removed keys are too, in their place in the order. The action is not called for them.

**Cost.** A timer has the label of every key that was ever removed.

**Test.** `KeyedStateTest.aVisitGainsTheLabelOfARemoval`.
