# stock-client-loses-trust-and-proxy

**Found by** an independent tester (a model).

**How it showed.** A client whose trust manager or verifier rejects every certificate reached an outside server: OkHttp, both of Apache's, and Feign. So did the JDK's with its own protocols. OkHttp with a `ProxySelector`, and Feign with its own `getConnection`, went past their proxy.

**Cause.** Each binding knew one or two ways in which a client may be set up, and took the connections of all others. A pin or a client's certificate was dropped without a word.

**Fix.** `StockClients.clientFor` leaves a plain peer to a client with TLS settings of its own, for each binding and the gateway. Libraries make a context for each client, so `UsualTls` reads its managers, and takes any that it cannot read for the application's.
To note contexts as they are initialised was the other way, and would miss those made before the agent attaches.

**Tests.** `StockSettingsTest.aClientsOwnTlsSettingsDecideWhomItTrustsOutside` and `aClientsOwnProxyIsNotPassedBy`, which failed without it. The same rule in `WebClient` and the gateway has no test.
