# s3-acls-errors-and-erasures

**Found by** an independent tester (a model).

| Rank | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 1 | A put, copy or upload in parts passed `public-read` on for a faith | Only the operations on ACLs were refused, and not the fields | An ACL for others needs a public object of no member's. A bucket gets none |
| 1 | A request learned with no label that an object under a customer's key was there | Its errors are 400 and 403, which took no label or that of a miss | A read's every error below 500, but for a miss, looks at the key |
| 1 | An upload that had begun before an erasure was stored after it | Its write was checked only at the start | It is checked again at each change of the policy. Its last bytes can still be on their way |
| 1 | An erasure could delete a newer object that had taken her key | It deletes only after the whole listing | It judges an unversioned object again just before, which leaves one round trip for such a write |
| 2 | One object under a customer's key stopped an erasure before its first delete | The error of its `HEAD` was thrown | It counts as of unknown members |
| 3 | An asynchronous upload of bytes was blocked when its request read on | Any rise of the zone counted as the body's | The bytes are copied at the call. To send them again would have labelled them by chance |

**Tests.** In `ObjectLabelsTest`. The one for ACLs shows that the request is blocked, and not what a server would make of it.
