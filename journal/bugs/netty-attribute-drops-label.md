# netty-attribute-drops-label

**Found by** an independent tester (a model), at e3e89330.

**How it showed.** One request called `attr(key).set(faith)` on a `DefaultAttributeMap`, which Netty's channels extend. A later public request got the value and sent it to ads.

**Cause.** All of `io.netty` is listed as plumbing, so neither it nor a call to it has barriers. Kafka's `LRUCache` leaks for the same reason.

**Open at first.** No test shows it yet.

## Fixed

Netty's attributes are now stamped as a framework's objects are. The test is `SharedPlacesTest.frameworksObjects`.
