# policy-before-the-first

**Found by** an independent tester (a model).

**How it showed.** `/api/v1/policy?at=` answered 200 with an empty policy for a time before the first version.

**Cause.** The roots answer with version 0, which only `/policy/where` and the commands looked for.

**Fix.** It is a 404 that says so. **Cost.** None. **Test.** `JsonApiTest`, which was not run without the fix.
