# guarded-caller-passes-for-browser

**Found by** an independent tester (a model).

**How it showed.** Behind a proxy that ends TLS, an ads service called the edge with `outside(...)`. The reply was checked against the browsers' sink, and came in under the
caller's public source. A label that reached the edge was replaced by the browsers' source. gRPC did the same behind a proxy with a `plain` certificate.

**Cause.** A server knew its caller only by the connection, and nothing in a request to a plain peer said who had sent it.

**Fix.** Guarded clients mark such requests, and a server refuses a marked or labelled request that comes with no service's certificate.

**Not taken.** Trusting a certificate that the proxy forwards in a header: any browser could send one. Looking only for the label: the leaking call has none.

**Limit.** A stock client has no mark. A proxy may [drop it](proxy-drops-mark.md).

**Tests.** `UnknownCallersTest` and `PlainPeersTest.aGuardedCallerCannotPassForTheProxyInFrontOfAService`.
