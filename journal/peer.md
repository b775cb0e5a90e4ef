# The peer

A cost of 8% says little by itself. A company that did not have the mesh would not run unprotected: it would put labels in
OpenTelemetry baggage, ask accumulo-access at each hop, and write each block to Kafka. The bare checks had been compared before, in
nanoseconds, but checks are a few microseconds of what either side adds. So the peer is a third side of the stand-in, under the
same service code, load and checker. [Workloads](../docs/workloads.md#the-peer) says what it does.

## Choices

Where I had a choice I took the one that makes the peer cheaper, since a slow rival would prove nothing.

| Question | Taken | Not taken |
| --- | --- | --- |
| Propagation | The W3C propagator in two small interceptors and a Kafka header | OpenTelemetry's instrumentation libraries, which also make spans |
| Labels on replies | The same header in the trailers. Baggage only flows forward, so without this a caller would never learn what its callee read | |
| Decisions | One evaluator for each purpose, with its results cached, as its Javadoc advises | Evaluating each time |
| Decoding | Headers, expressions and joins are cached, 10,000 of each | The propagator at every hop |
| A call | Checked once, by its sender | Again by its receiver |
| Rows | A text column. An upsert calls a function for the union only if the label rises | A trigger; row-level security |
| Policy changes | Each instance switches by its own clock | A configuration service, whose cost would count |
| Declassifications | Not recorded | A record for each, as the mesh has. On the evening peak they are about half of the requests that wait for the audit |
| Its jars | In the stand-in's module, which no library of the product depends on | A module and class path of its own |

So the peer does less than the mesh: no fence or lease, no record of declassifications, no count of flows, no analysis of SQL, and no
agent. It relies on every service to go through its wrappers.

The propagator drops an entry of over 8,192 bytes and says nothing. The peer throws there, since the receiver would take the data for unlabelled.

## Tuning

The first version wrapped JDBC in dynamic proxies, so that it needed no hook in the services, and built each label anew. I expected that to
cost tens of nanoseconds. The profile said otherwise, because a service's code is cache-cold at every request. "Tune the peer's rows and labels"
gave it a hook and caches. CPU added to the services' database threads, on three machines of 8 cores:

| | Baseline, µs a request | The peer adds | Share |
| --- | --- | --- | --- |
| Proxies, at 3,000 requests a second | 275 | 76 | 28% |
| The hook and caches, at 1,800 | 334 | 49 | 15% |

The rates differ, so take the shares.

## Checking it

With `bench --peer` on `demo.json`, `evening-peak.json` and `many-labels.json` at 100 requests a second, the checker found no forbidden delivery, weakened
label, lost event or needless block. What it found unaudited was exactly the declassifications. The runs against the mesh are in
[measuring the tax](measuring-the-tax.md).
