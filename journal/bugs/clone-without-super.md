# clone-without-super

**How it showed.** A copy that was made by `clone()`, not `super.clone()`, gave its maker none of the original's labels. Found by an independent tester (a model).

**Cause.** Only the call through `super` had a barrier.

**Fix.** Each call of `clone()` that leaves woven code reads its receiver. The test is `SharedPlacesTest.fields`.
