# Stock HTTP clients, WebFlux and discovery

## The problem

An independent tester (a model) tried PetClinic's microservices and a dozen stock clients. Blocking clients were checked and carried no label. Asynchronous ones were refused for good after the first sensitive request,
since their I/O threads write for any request. A WebFlux server stopped the start, and an address from a registry was blocked.

## Clients

The rule for one HTTP call is about 900 lines: the seal, frames, hand-overs to plain peers, redirects and proxies. There were two ways to give it to other clients.

1. **Keep each client's transport,** and take the rule out into a class that an interceptor calls. Each binding then also needs the client's TLS switched by destination, its sockets shown to the agent, and a way to abort one write.
   That keeps the client's speed. It was not built.
2. **Replace the transport.** A hook where the client is about to connect hands the request to `MeshHttpClient`. The rule and its tests stay where they are, and a binding is 100 to 200 lines that translate messages. Each client then has the speed of the JDK's.

The second is in, since a binding of that kind cannot forget a check. All seven pass `HopContract` unchanged.

**It misses the aim of 0.9 of each plain client's rate.** Sixteen threads fetched 1,000 bytes over TLS from one guarded Tomcat. The plain clients had no agent and no certificate.
This is one run of two rounds of 2 s, on a machine with a load of about 160, so only the size of the gap can be trusted.

| Client | Plain, calls a second | Guarded | Plain, µs of CPU a call | Guarded |
| --- | --- | --- | --- | --- |
| The JDK's | 3,422; 5,426 | 6,526; 7,266 | 808; 318 | 203; 137 |
| OkHttp | 7,548; 12,627 | 3,430; 3,825 | 331; 72 | 543; 290 |
| Apache | 6,755; 14,941 | 2,859; 5,163 | 296; 50 | 648; 223 |
| Feign | 7,712; 10,523 | 4,319; 6,269 | 242; 66 | 313; 135 |

The JDK's plain client had not warmed up, so its row shows nothing. The others keep 0.3 to 0.6. The likely cause is the JDK's transport, which passes each call between threads where they read a socket themselves.
[Blocking clients now have a transport of their own.](#a-transport-for-callers-that-wait) WebFlux on Tomcat was not timed against Netty.

What was not foreseen:

- OkHttp failed 28 cases with needless labels. Okio is plumbing, but fills its pooled segments through Kotlin's `copyInto`, which is woven. Listing that helper as opaque would leak, as callers name it by a facade class that stays woven.
  So code that holds data no longer returns a segment to the pool.
- OkHttp's network interceptors run after the connection, so replacing that skipped them, and with them any `Authorization` that they add. The binding runs them.
- Apache's client keeps cookies by default, in an object with no barriers. A labelled `Set-Cookie` would have gone back in a public request.

## A transport for callers that wait

To keep each client's own transport would have put TLS, sockets and aborts into every binding. A third way keeps one rule and one set of bindings: `Leg` hands a blocking client's call to a small transport that writes and reads on the caller's thread.
Netty's decoder parses the reply, and the thread that reads the body's stream pulls each piece through the same checks.

It takes only calls to guarded services, which need no hand-over, with no proxy and at most 32 KB to send. A socket takes that much at once, so the write needs no timeout. All else still runs on the JDK's client.

`StockClientRates` has four threads fetch from a Tomcat in their own process, over mutual TLS. The plain side has no agent and no filter, so the figures include the server's guard. Three JVMs ran side by side on a machine with a load of about 100, and so only their CPU compares.

| µs of CPU a call: the median, and the range | Plain | Before | After | Plain over guarded: before; after |
| --- | --- | --- | --- | --- |
| OkHttp, 1 KB, five warm passes | 151 (132 to 187) | 510 (500 to 518) | 288 (251 to 298) | 0.30; **0.52** |
| Apache | 136 (122 to 148) | 408 (344 to 432) | 215 (158 to 231) | 0.33; **0.63** |
| Feign | 163 (125 to 179) | 322 (299 to 388) | 164 (124 to 195) | 0.51; **0.99** |
| OkHttp, 1 MB, three passes | 3,497 | 7,200 | 4,800 | 0.49; **0.73** |
| Apache | 3,250 | 6,731 | 4,579 | 0.48; **0.71** |
| Feign | 3,228 | 6,338 | 4,333 | 0.51; **0.75** |

Feign's 0.99 is probably luck. On two cores each, in three runs of 20 s a client, it kept 0.68, 0.63 and 0.77 of the plain rate, against 0.36, 0.23 and 0.23 before.
There Apache kept 0.39 to 0.63, against 0.12 to 0.31. OkHttp came first, while the guarded JVMs were still compiling, and kept 0.21 to 0.31, against 0.04 to 0.13.

**The aim of 0.9 is still missed.** A profile is flat: the request is built twice, the server's filter checks and seals, and OkHttp's Kotlin runs under barriers. A large body is copied three more times, and each timed read of a channel costs four `fcntl` calls.
Asynchronous clients, `WebClient` and uploads over 32 KB gained nothing.

## WebFlux

The server's rule is as long, and is written against servlets. So WebFlux runs on Tomcat behind the same filter, and not on Netty. Spring's own adapter could not be used: it unwraps the response and writes to Tomcat directly, and needs non-blocking servlet I/O.
The price is a thread while a body is read or a slow reader is written to.

Two faults of the first version were found by reading it again, and then shown:

- [A request that waited for another's fetch went on in that other's zone](bugs/shared-stream-lends-zone.md).
- The gateway's routing was ordered just before Spring's own. But an application's filters with no order tie with Spring's, and run first only because their beans come first. They ran after the request had gone. The routing now takes the place of Spring's bean.

The gateway also took the enforcer's gRPC on the class path as a wish for its gRPC filter, and did not start.

## Discovery

To shake hands with any unknown address and believe its certificate would need no registry. But a host's name can be data, and the look-up would send it. So the name comes from the load balancer's choice, and the certificate must bear it out.

## Libraries' own state

| Kind | Rule |
| --- | --- |
| Caches of statements | A zone that has asked the pool for a text has made it itself. Treating constant texts as public was the other way, but it leaks a choice between two constants, and misses Hibernate's texts. |
| A balancer's cache, a registry's heartbeats | The method runs in a public zone of its own. |
| Pools of buffers | Labelled code does not refill them. |
| Caches of accessors, counters | A built-in exemption. As plumbing, GraphQL's fetcher would have read the application's maps with no barrier. |

GraphQL took three facts, each hidden behind the last: its accessors, its copy of ANTLR's shared tables, and its copy of Guava, whose empty lists all give one array.

`ScheduledDataLoaderRegistry` got no fact. Its timer would need the zone of the request that scheduled it, and nothing tells a registry of one request from one that all share.

## PetClinic

Its gateway, customers and visits services ran enforcing, on PostgreSQL, with their own WebFlux gateway, circuit breaker, retries, Eureka and the balancer's cache, which expired every 2 s. Export of traces was off.
The only Java that changed is a call of `declassify` in the gateway, and its field. Four callers sent a mix of six requests. All allowed ones were whole, visits with a telephone were blocked, and no log had a telephone.
Its rate was not measured.
