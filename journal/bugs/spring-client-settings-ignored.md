# spring-client-settings-ignored

**Found by** a developer (a model), in the search for more of [spring-redirects-ignored](spring-redirects-ignored.md).

**How it showed.** A template with `InetAddressFilter.none()` still reached a declared origin. Its own connect timeout, Boot's SSL bundle and cookie handling were dropped too.

**Cause.** The starter replaced a client and copied the few settings that someone had missed.

**Fix.** Each list of settings was gone through. A setting now works, or stops the start by name.

| List | Was ignored, and works | Was ignored, and is refused |
| --- | --- | --- |
| The JDK's builder | `followRedirects` | `sslContext`, with no server outside the mesh |
| gRPC's channel builder | `proxyDetector`, for a list of addresses | |
| `spring.http`, templates and connectors | Connect timeout, SSL bundle, address filter, proxy, all of a JDK client, no redirect from HTTPS to HTTP | Cookies, other libraries' factories, builders' customizers, SOCKS |
| `spring.datasource` | `name`, `password`, `hikari.data-source-properties` | Other addresses, user, driver, pool, `connection-fetch` |
| `server.ssl` | | TLS that asks for no certificate, away from the edge |

A client for each connect timeout was [tried and undone](spring-template-leaks-client.md). The JDK asks its client for the timeout as each exchange starts, so the agent now
gives that answer, and all timeouts share one client. Only a bundle, a proxy or a JDK client gets connections of its own, as it would unwrapped.

**Left as it is.** gRPC's limits on a message's size count its envelope too. The builder is Netty's own, and the error names the limit.

**Tests.** `TemplatesTest`, `UnusedSettingsTest`, `DestinationsTest` and `ChannelsTest.aListOfAddressesIsReachedThroughTheChannelsProxy`.
