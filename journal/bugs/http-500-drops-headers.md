# http-500-drops-headers

**Found by** an independent tester (a model).

**How it showed.** The 500 of a controller that threw had lost its cookies and CORS headers.

**Cause.** `Reply.fail` reset the whole response.

**Fix.** It drops only the body and its length. The reply's label covers the headers.

**Its cost.** None.

**What is left.** After an asynchronous timeout that nobody handles, the container answers with no check, so the headers are still dropped.

**Test.** `AsWithoutTheFilterTest`.
