# proxy-drops-mark

**Found by** the author of [the mark](guarded-caller-passes-for-browser.md), by reading.

**How it showed.** Behind a proxy that forwards only the request headers that it knows, an ads service got a member's faith from the edge, under its own public source.

**Cause.** Only the server could refuse, and only by a header that the proxy had dropped.

**Fix.** A service marks what it answers to a plain peer. A guarded client refuses a marked reply of a plain peer, and from then on sends that peer nothing. HTTP and gRPC share the rule, in `Peer.refuseIfProxy`.

**What cannot be mended.** A client's first requests arrive before any reply can tell. They were checked against the sink that the policy names for the proxy, and what a plain sink passes on is that sink's doing.
To ask first, a client would have to send every outside server a request that its program never made. A proxy that drops unknown headers in both directions leaves neither end anything by which to tell it from a plain server and a browser.

**Tests.** `aCallerRefusesTheEdgeBehindAProxyThatDropsItsMark` in `UnknownCallersTest`, and its like in `PlainPeersTest`.
