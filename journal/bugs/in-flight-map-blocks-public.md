# A map of requests in flight blocked all public requests

**Found by** an independent tester (a model). After 600 labelled requests had each put and removed their id, none of 10 public ones reached ads.

**Cause.** The first fix of [removed-keys-fill-heap](removed-keys-fill-heap.md) gave such a map one label after about 550 keys.

**Fix.** That was undone, so the bound is 100,000 again.

**Cost.** The older bug is back.

**Test.** `SameResultsTest` reads another key of such a map, and is not raised. That line was not run with the bound in place.
