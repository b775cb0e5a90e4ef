# The goals for known bugs, the heap and the sidecar, at 135fd41f

An independent tester (a model) went through each goal. "Ran" is one run of its own, on 32 cores that other work saturated.
"Suite" means that it found the test, and that the whole suite passed on the same code: 4,729 tests, with none skipped. It did not see those tests fail without their fixes.
The cases and rigs that earlier testers wrote are not in this repository.

## Known bugs, by their causes

| Goal | Verdict | Evidence |
| --- | --- | --- |
| A peer gives back all that went to it | Met | Suite: `PeerMemoryTest`, `PlainClientTest`, `UnknownCallersTest` |
| No write past the guard without a declared label | Met | Suite: `DeclaredWritesTest`. Only the migration still names `borrow_sources` and `take_along` |
| A source names something that exists | **In part** | [A wrong bare name](bugs/K28.md) in a first policy passes for a route |
| Nothing is committed or expired by the clock; the Kafka adapter is split | Met | [The design](kafka-no-clock.md). Suite: `AwaitedWorkTest`, `RetentionClockTest` |
| A client's setting works, or stops the start | Met | Ran the cases of `currentSchema`, the partitioner and the interceptor |
| Old guards are not served, and one migration is tested | Met | Suite: `EnrolledSampleTest`. [An independent upgrade](last-check.md#runs) |
| Each listed bug has a fix, a test and a journal entry, or a reason | Met, by a search of the journal and the tests | Some entries are in design files. [K6](bugs/K6.md), [K18](bugs/K18.md), [K28](bugs/K28.md), [rollbacks](bugs/unseen-rollbacks.md), [refills](bugs/unseen-refills.md) and [Kafka's unseen work](bugs/kafka-work-unseen.md) were only narrowed |
| The listed cases from libraries' bug reports are right | Met, two with [a changed rig](#the-rigs-own-report) | Ran all six |
| The listed cases of leaks are right | Not run here | |
| One independent check has run, and its finds are mended | **In part** | [It has run](last-check.md). [One find](bugs/late-block-unreported.md) was open at this commit, and b16a6948 was not checked |
| The demo keeps every promise | Met | [Recorded](last-check.md#runs) on the same code |
| So does the evening peak | Met | Ran `--rate 200 --scale 0.1 --seconds 60 --warmup 30`: all five kept, and 11,788 of 11,788 requests completed |

A case that was not on the list still fails: Quartz, with its jobs in a guarded database, accepts a job and never runs it. The manual did not say so.

## The heap

| Goal | Verdict | Evidence |
| --- | --- | --- |
| The agent is apart from the enforcer | Met | The enforcer depends only on the protocol, and imports neither the weaver nor Byte Buddy |
| Designs H and K are built and compared, and one is on by default | Met | [The author's runs](heap-barriers.md) |
| `Fingerprint` is deleted | Met | |
| So are the hooks that match by name | **Not met** | [They stay](agent-cost.md#hooks-that-match-by-name), for a reason that was argued and not tried |
| So is every stack walk on a request's path | **Not met** | In a loop of requests that read a labelled Caffeine entry, 184 of 200 stack samples were in a walk, which `CacheAccess.read` makes. A queue and a meter had none |
| Labels that were carried still are | Met | [Five were lost](heap-check.md), and [each has a barrier now](heap-barriers.md#what-failed). Those cases were not run again |
| One label for a process | Met | Suite: `OneLabelTest` |
| K8, K13, K14, K16, K17, tags and batch loaders | Met | Suite: `VariablesTest`, `MetersTest`, `SharedPlacesTest` |
| Coroutines, retries, bulkheads and Reactor keep their zone | Met | Ran 18 cases of coroutines, with the changed rig. Suite: `RetriesTest` |
| It starts beside OpenTelemetry's agent on JDK 17, in either order | Met | Ran ten cases in each order, with the changed rig |
| `why` names the writer, and owners approve exemptions | Met | Suite: `NeedlessLabelsTest`. Neither application below needed an exemption for a framework |
| Only the stand-in's recorder, meters and load are exempt | Met | `PolicyText` |
| The corpus passes | Met | Ran: 49 of 50 leaks caught, and 3 of 48 harmless cases raised |
| The scripts for coroutines and OpenTelemetry exit with 0 | **Only with the changed rig** | Below |
| 34 of 40 new leaks are caught | Met | [38, at e3e89330](heap-check.md). They were not run again |
| Two real applications raise no request that shares nothing | Met | Below |
| Needless blocks are under 0.1% | Met | None in the run of the evening peak |
| The manual says what is unseen | Met | [The list](../docs/heap.md#what-is-still-unseen) was read, and not tested |
| Barriers cost under 3% of the CPU | **Not shown** | [One profile](agent-cost.md) gave 2%, but the later 125 µs are 3.7% of today's 3,400. [Runs with and without](heap-barriers.md) differed by 3.5% to 10% |

### The rig's own report

As written, four of the five scripts for coroutines and OpenTelemetry exit with 2. The rig gathers outcomes of labelled requests in a list and prints it, and the agent rightly withholds those lines.
With `heap_exempt: [shop.Cases]` added to the rig's policy, all four exit with 0. That class holds the shared helpers and the outcomes, and the cases themselves are not exempt.
To list the rig's log would have spoilt the cases that expect a line to be withheld.

### Real applications

Each ran unchanged on H2, with `-javaagent`, `TestMesh` and `MeshFilter`. Labelled and public requests took turns over HTTP, on ten kinds of request, with the labelled ones first.
They wrote different rows, and in JHipster were different users. Every labelled request kept its label.

| Application | Public requests raised |
| --- | --- |
| PetClinic REST at 5ccf7483, JDK 17 | 0 of 1,000 |
| JHipster's sample at cd6f935f, JDK 25 | **280 of 402:** all that had a token |
| The same, with its `JwtCredentialsValidator` exempt | 40 of 402: a list of rows that labelled requests had listed too |
| The same, also with Hibernate's second-level cache off | 0 of 402 |

Both causes are state that requests do share: the size of one map, and cached entities. So the goal is met by its words, but JHipster is of no use without that exemption.

## The sidecar

| Goal | Verdict | Evidence |
| --- | --- | --- |
| The commands and variables; only its own program may use it | Met | Ran the example. Suite: `PythonHttpTest`, `PythonGrpcTest` |
| The rule, also after restarts and with tokens | Met | The same |
| PostgreSQL, HTTP, gRPC and Kafka | Met, with **one find**, below | Suite: the four contract tests and `StockKafkaClientsTest` |
| A Spark job is a zone | Met | Ran the example |
| Everyday tools and real clients work | Met | Suite: `EverydayToolsTest`. Ran the example, for Spark and node-postgres, and the case of enums |
| A service behind it joins the promise check | Met, on older code | [The author's two runs](sidecar.md#in-the-promise-check), of which one failed on stalls. No independent check has had one |
| If it dies, its program is cut off | Met | Ran the example. That nothing is lost rests on those two runs |
| The example is in CI, with the faith's path and the tightening | Met | Ran it. Suite |
| A hop adds under 0.3 ms | **Only for Kafka** | Below |
| It takes under 150 MB | **Not for HTTP in or SQL** | Below |

| 5,000 samples, at a load of about 90 | Median µs: without, with | Added | Peak MB |
| --- | --- | --- | --- |
| HTTP in | 540, 1,183 | 643 | 160 |
| HTTP out | 529, 1,645 | 1,116 | 146 |
| gRPC in | 297, 761 | 464 | 142 |
| gRPC out | 276, 835 | 559 | 143 |
| Kafka send | 215, 387 | 172 | 149 |
| SQL lookup | 323, 1,452 | 1,129 | 163 |

The first run added 906, 1,275 and 621 µs in the first three rows, and then failed. No quiet machine was measured.

**The find.** A gRPC channel to `SERVICE:80` fails with "First received frame was not SETTINGS". `HttpProxy` takes every `CONNECT` to port 80 for HTTP/1.1.
`evidence/benchmarks/sidecar` uses that port, so it failed at "gRPC out" and then did not exit. The table is from a copy that uses port 443.
