# A program's redirect to itself was blocked

**Found by** an independent tester (a model).

**How it showed.** `Location` had the sidecar's address, which is no service's name.

**Cause.** The program builds it from `Host`, which names the instance.

**Fix.** The caller's sidecar puts the service's name back in `Location`. Links in a body are not rewritten.

**Test.** `PythonHttpTest.aRedirectToAnInstanceNamesItsService`.
