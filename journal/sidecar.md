# A sidecar for Python, Node and Spark

**The problem.** Models and analytics are where forbidden flows end, and they are not written in Java. An independent tester (a model) found that
a label ended at a Python model, that brokers turned confluent-kafka and Kafka Streams away, and that Spark wrote faiths to Parquet unchecked.

## The rule

| Option | Outcome |
| --- | --- |
| `one_label` alone | Its label ends with the process, and is one instance's. A model's files outlive both. |
| A new kind of record in the roots | It would have repeated the peers' marks, with their notice, restores and approvals. |
| The program is a peer with its service's name | Chosen. `Peer.program` takes 30 lines, and the policy needed no new key. |

A peer cannot be a carrier, its marks outlive restarts and bind all instances, and `stateless` and `emptied` already need the owners.
`one_label` then says that tokens count for nothing, which makes a job a zone. Each write to the program is a `HandOver`.

The price is the peers' own: the first delivery of each category waits for the roots and a notice of two seconds. And marks name no members, so a service
that remembers cannot send if its own purpose needs consent. That fails closed. Leaving subjects out of its own check would have let a withdrawn member's data serve that purpose for good.

Marks do not follow a source that grows later, and "restart the service" cures nothing here. So the roots also keep the version at which the program's memory began.

## Only its own program

`KAFKA_BOOTSTRAP_SERVERS` can hold no secret, and stock Kafka clients have no Unix sockets. So the kernel is asked whose socket is at the other end.
Reading `/proc/net/tcp` took 12 ms, and one `sock_diag` request 0.12 ms (one trial each). The same question is asked of the program's own port,
since another process could take that while the program is down.

## Kafka: why not Kroxylicious

I looked at its pom for 0.19 and the classes of 0.12.0, which is the release that Maven resolved. I did not run it.

- In 0.12.0 its way to the brokers is an address and TLS settings. Our brokers want the adapter's mark in the handshake, and we want a check of the broker's role and certificates that renew in place.
- A filter returns a response, and the runtime writes it later. The fence needs the write itself.
- It generates its codecs for one version of `kafka-clients`, and the command has one class path with Kafka 4.4.0.
- It brings Micrometer, Prometheus and several Netty transports into a process that is short of memory.

The proxy uses Kafka's own message classes and the adapter's label code, with a thread for each connection. What was not obvious:

- librdkafka fills a batch to the brokers' limit, so labels made it too large. Such a batch is split, in a way that its retry repeats.
- A fetch session hides the offsets, which are needed to stop a partition. Sessions are turned off.
- A whole answer's label names at most eight members, so a withdrawal during the wait for the audit was missed. Each record is checked again before the answer's last byte.
- The first version screened records and counted no flow for the allowed ones, which hid the program from the search for earlier copies.
- Kafka Streams keeps its time in offsets' metadata, which the adapter refuses. Here it is labelled.

## The query engine

The guard analyses under a committed schema, and an open change of it holds up others. So a client's `CREATE` and `DROP` wait for its commit.
Running them at once was the other option, and `ROLLBACK` would then not have undone a `DROP`. The prefix is `own_CLIENT_` and not `CLIENT_`, because
policies that have both a service `ads` and tables `ads_*` would have gained a right to drop them.

## Cost

**The goal of 0.3 ms a hop was met only for Kafka. That of 150 MB was met at [the second try](#the-second-try).** `evidence/benchmarks/sidecar` alternates an exchange through the adapter itself with the same through a real sidecar.
These are single runs of 3,000 samples, on 12 cores of a machine that other work saturated. Its load fell between the two. No quiet machine was measured.

| Median in µs, without and with | A call on one event loop | On gRPC's own threads | Peak resident MB |
| --- | --- | --- | --- |
| HTTP in | 726, 1,411 | 501, 925 | 158 to 161 |
| HTTP out | 680, 1,984 | 576, 1,617 | 145 |
| gRPC in | 980, 2,472 | 729, 1,731 | 141 to 142 |
| gRPC out | 679, 1,829 | 347, 935 | 142 to 143 |
| Kafka send | 390, 590 | Not reached | 148 |

Neither run reached SQL within its time. One of 300 samples gave 789 and 2,941 µs for a lookup, and 157 MB.

- HTTP's code is the same in both columns, so those rows show the noise.
- I guessed that one event loop ("Relay a gRPC call on one thread") would gain much. The ratios are 2.5 and 2.7 with it, and 2.4 and 2.7 without, so no gain is shown.
  It stays because it keeps the wait for a peer's notice off gRPC's shared threads.
- The first version took 179 to 195 MB. A heap limit that allows compressed pointers, a young generation of 4 MB, two visible processors and a guard that starts at the first query brought that down. They were not measured apart.
- Of the rest, classes take about 50 MB and the live heap 29. A shorter class path and a class archive were not tried.
- A sidecar runs no agent, since it has no application code, and only the quick compiler. Neither choice was timed against its opposite.

### The second try

135fd41f and the changes below took turns on a quiet machine with 32 cores, three times each, with 3,000 samples after as many to warm up.
I allowed 80 s a run, which was too short: every run was cut off, and none finished gRPC out, Kafka or SQL.

| Each run | Added µs before | After | Peak MB before | After |
| --- | --- | --- | --- | --- |
| HTTP in | 440, 433, 372 | 386, 496, 430 | 161, 159, 159 | 146, 146, 146 |
| HTTP out | 739, 728, 758 | 698, 740, 659, with the second client | 145, 145, 145 | 134, 134, 134 |
| gRPC in | 521 | 502, 477 | 141 | 131, 131 |

So a busy machine was not why the hop missed its goal. The figures below are single runs on a saturated one, unless they are from this table.

- **Memory.** A JVM keeps each jar's index in its heap, 8 MB for the command's jars. Leaving out the nodes' jars, smaller chunks for gRPC's buffers and no flight recorder events in Netty
  brought SQL from 163 MB (5,000 samples) to 146 (2,000). They were not measured apart, nor was turning off Tomcat's JMX beans. Kafka took 137 MB with 1,000 samples.
  What smaller chunks cost large gRPC messages was not measured. One arena for `malloc` gained nothing.
- **HTTP out.** I guessed that the JDK client's hand-overs were most of the cost. A second client, for whole bodies, did all its work on its selector's thread. It gained about 40 µs of 740, so it was taken out again.
- **SQL.** A session with no TLS wrote a short reply itself, where it had woken the network thread and waited. No gain is shown: lookups added 364 and 569 µs with it and 603 without, under different loads. So it was taken out again.
- **Not tried.** A lookup still pays a round trip for `COMMIT`, a gRPC tunnel still has two copying threads, and the optimising compiler is still off.

## In the promise check

`--seed 47 --seconds 100 --rate 200 --recovery 45 --faults processes --sidecars` ran twice, with 49 faults each, kills and freezes of both sidecars among them.
Neither run had a leak, a weaker label or a lost record.

| The machine's load | Transfers | Tightenings | Verdict |
| --- | --- | --- | --- |
| About 200 | 87,034 | 32 | **Failed:** four flows passed the bound on stalls. The model's had 36 s unexcused. |
| About 50 | 197,683 | 114 | No violation |

In the first, the model got nothing for 106 s. Its first delivery needed the roots, which were restarting slowly, as was its caller.
Nothing in the sidecar was changed for that before the second run. So a new service behind a sidecar still cannot begin while the control plane is unwell.
