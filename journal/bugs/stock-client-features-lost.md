# stock-client-features-lost

**Found by** an independent tester (a model).

**How it showed.** OkHttp with a cache threw a `NullPointerException`. Apache's asynchronous retry after a 429, and every call of an `AsyncFeign`, were refused for having no zone.
A `WebClient` on Reactor Netty dropped that client's headers, followed no redirect, gave packed bytes as text, and skipped its callbacks.

**Cause.** OkHttp stores the handshake, and the binding gave none. The two tasks are libraries' own, which get no zone. The binding for Reactor Netty read only its proxy and its timeout.

**Fix.** The response has the guarded connection's handshake, the tasks have facts, and `NettyBinding` applies the settings. A callback needs Netty's own connection, so a call to a service is refused with its name.

**Tests.** `StockSettingsTest` and `WebFluxTest.reactorNettysSettingsHoldOrAreRefused`, which failed without it. Two guesses were wrong: a future of Apache's that another request takes, and its queue of classic calls, kept their labels already.
