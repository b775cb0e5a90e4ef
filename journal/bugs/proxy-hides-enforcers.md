# A proxy can hide two enforcers from each other

**Found by** the author of [the mark](proxy-drops-mark.md), by reading. That page has what is mended.

**How it shows.** `ads` calls a plain peer whose source is public. That peer fetches a page from the edge with a client of its own, and hands the body back. The edge checks the reply against its browsers, and `ads` gets a faith as public.

## Why no fix is possible

The proxy in the test is a stock server and a stock client. To the edge it sends the bytes of a browser that may have the faith, and to `ads` those of a banner server that has only public data. Each of those flows must pass, and neither end sees more than its own.

| Considered | Why not |
| --- | --- |
| Give every plain peer's reply all that any edge has sent | No service with a purpose could call any outside server. |
| Match the two by address | The edge sees where the proxy connects from, and the caller where it listens. They differ behind any balancer, and the edge would have to tell the roots of every browser. |
| Match them by time or content, at the roots | Each reply would wait for the roots, and a proxy may cache or rewrite. |
| A mark in the URL or the body | It changes what outside servers are asked, and what browsers get. |
| gRPC's user agent, as for HTTP | A proxy that passes headers passes the mark too. One built on a gRPC library sends its own user agent. |

What a peer got outside the mesh is what its source is for. So give such a proxy the source of all that lies behind it.

**Test.** `UnknownCallersTest.aProxyThatPassesNoHeaderEitherWay`, which is expected to fail.
