# stock-client-timeouts-change

**Found by** an independent tester (a model).

**How it showed.** A healthy upload failed once it had lasted as long as the read timeout, which is 10 s in OkHttp. Other calls waited on: OkHttp's past its write timeout, and past its call timeout in the body; Apache's past its pool's socket timeout; and Apache's asynchronous client and `WebClient` for ever, in a body that stalled.

**Cause.** A stock client limits each wait on its socket. The JDK's one timeout runs from the start to the response's headers, and the bindings gave it that number.

**Fix.** The bindings time each write, the wait for the headers, and each read, and take Apache's limits from its pool too. OkHttp's call timeout starts anew for the body, with the last request that the call sends.
A body of up to 1 MB, a form and a `WebClient`'s upload still count against the wait for the headers.

**Tests.** Five cases of `StockSettingsTest`, and `WebFluxTest.reactorNettysSettingsHoldOrAreRefused`, which failed without it.
