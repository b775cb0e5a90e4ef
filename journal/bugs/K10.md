# A gRPC channel's user agent left unchecked

Found by a model that wrote small programs from the manual. A user agent made from a faith went out with every later call.

It was mended by an earlier change: in a zone that holds data, the builder takes only a literal as its user agent or authority.

**Test.** `UnguardedPartsTest.aUserAgentCannotBeMadeFromData`.
