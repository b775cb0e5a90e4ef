# The roofline of a request

A request of Tidewell is one entry, 2.29 calls, 1.42 reads, 0.38 writes, and 7.55 events in 2.56 emits. Floors are arithmetic. The measurements are from one run of a tenth of the fleet at 40,000 a second, on 198 cores.

| For one request | Floor | Measured |
| --- | --- | --- |
| CPU of the services, µs | [600](service-hand-offs.md#the-roofline), of which 210 are declared work | 1,540 |
| Of databases; brokers; generators; compilers; control nodes | | 328; 129; 92; 123; 45 |
| TCP segments that a machine of services sends | 9.4: a request and a reply for 3.29 calls, 1.8 statements, and about 1 for Kafka | 8.3, of which about 2 only acknowledge |
| System calls of the services | 25 | Not counted. Hand-overs to the threads of SQL and Kafka add about 11. |
| Round trips in a row, for the commonest request | 9: 3 calls, 2 reads, and 2 emits of 2 each | The same calls and reads. An emit waits for about 4.5. |
| That request's median wait, ms, at 3 ms a round trip | 27, and two syncs | 113 to 144, of which 58 to 78 are its emits |

**Packets are at their floor,** and under it where messages share one. The kernels' counters first showed 19 a request, and three for each statement. I suspected a small MTU and the read lease. The sockets' own counters showed that the rest belong to the tunnel that carries this network.

**CPU is 2.6 times its floor, with no hot spot.** Apart from the declared work, no method has 2% of a machine's samples. The same code took 1,260 µs at 52,000 a second, so the price is that of waking up for little work.
Sending all of a machine's requests to one of its four gateways would gain that at any rate. I did not build it: the fleet would then in truth be smaller than the one to be shown.
Running the SQL driver on gRPC's loop would save 3.6 wake-ups, perhaps 6%. It needs one copy of Netty for both, and was not built.

## What grows with the fleet

By arithmetic from the plan, with one connection for reads and two for writes from each client:

| Scale; shards | 0.1; 3 | 0.3; 9 | 1; 32 |
| --- | --- | --- | --- |
| Backends of a shard: median; most | 114; 127 | 134; 202 | 246; 506 |
| gRPC connections to one instance, at most | 64 | 191 | 358 |

The run had 141 to 198 backends, with the pools. So both still grow, four to six times for ten times the fleet. The 358 are 637 gateways with four connections each to a service of eight instances, which stays level once services have more instances than a caller has spares.
Every instance that uses a table connects to each of its shards. Only a pooler, at one more hop for each statement, or routing calls by their member would end that. Neither was built, as 500 mostly idle backends are no limit. Such a shard needs more than the default `max_connections` of 400.
