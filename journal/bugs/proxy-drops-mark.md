# proxy-drops-mark

**Found by** the author of [the mark](guarded-caller-passes-for-browser.md), by reading.

**How it showed.** Behind a proxy that forwards only the request headers that it knows, an ads service got a member's faith from the edge, under its own public source.

**Cause.** Only the server could refuse, and only by a header that the proxy had dropped.

**Fix.** A service marks what it answers to a plain peer. A guarded client refuses a marked reply of a plain peer, and from then on sends that peer nothing. HTTP and gRPC share the rule, in `Peer.refuseIfProxy`.

**Well-known headers.** A guarded HTTP client also ends its `User-Agent` in `pmesh/1`, which a proxy with a list of known headers mostly passes on. The edge refuses that from a caller with no certificate.
A plain peer with a certificate may pass it on, since what it sends has the label of all that it got.

**What cannot be mended.** A client's first requests arrive before any reply can tell. They were checked against the sink that the policy names for the proxy, and what a plain sink passes on is that sink's doing.
To ask first, a client would have to send every outside server a request that its program never made. A proxy that also replaces `User-Agent`, or a gRPC proxy that drops unknown metadata both ways, leaves neither end anything by which to tell it from a plain server and a browser.
A mark in the URL or the body would change what outside servers are asked. To give each browser's request all that went to some proxy would not help the reply, which is what leaks.

**Tests.** `aCallerRefusesTheEdgeBehindAProxyThatDropsItsMark` in `UnknownCallersTest`, and its like in `PlainPeersTest`.
