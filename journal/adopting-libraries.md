# Jobs, listeners, traces and Boot's versions

## The problem

Real Spring applications met the same walls. Quartz never fired, a `@RabbitListener` could not write, one sensitive read ended all export of traces,
310 of PetClinic's 335 tests failed with no cluster, and Boot 3.5 and 4.1.0 crashed on the libraries that they choose. Options without a result below were reasoned about, and not built.

## Zones for a library's work

| Option | Verdict |
| --- | --- |
| Enter a route in Spring Messaging's `InvocableHandlerMethod`, which most listener annotations pass | No. A message from a channel in memory has lost its label, so a refusal would become a leak. |
| Hooks for libraries whose way in is known | Chosen for Quartz and RabbitMQ. |
| One shared zone with all that the process has held, as observing has | Tried for all others, as `route:unzoned`, and taken out. It was thought sound for any library, and [was not](bugs/unzoned-unlabels-rabbit.md). |

A Quartz job's name or start time can be a secret too, so its zone has the label of all who scheduled anything. Quartz records a job's end outside that job's zone.
Otherwise one job that read a faith would label Quartz's rows, and so all later jobs.

A zone was not enough for RabbitMQ. A heartbeat or an acknowledgement is written in no zone, so it answered for all that the process had held, and its refusal closed the connection.
The blocking client writes each command on its caller's thread, so each is now checked under that caller's label. A publish is also checked before it begins, since a denial of the write itself would close the connection for all requests.
Labels in each message would need an adapter, which is not built.

## Traces

| Option | Verdict |
| --- | --- |
| Drop every labelled span | It loses those that the collector may have. |
| A sink `trace:SERVICE` beside the collector's address | Two entries for one place. |
| Filter in each exporter | Micrometer wraps each span on the way, and the wrapper has no label. |
| Split each batch by label in the processor, and export each part in a zone of its own | Chosen. The exit's own guard decides, audits and fences. |

OkHttp writes, and from version 5 connects, on threads of its own. So an OTLP exporter's client gets sockets that answer for its batches under way.

## Boot's versions

Shading was the plan, and cannot work for Kafka: Spring's templates and the application's serializers share its types with the adapter. So the mesh runs on Boot's versions.
Compiling the adapter against each client showed one difference for 4.1.2, in an operator's command, none for 4.2.2, and a handful of types for 3.9.2.
Transactions are refused on that client, as their tests have never run on it. For Boot 4.1.0, the protocol is generated by protoc 4.34.2, and event loops are made in the form that Netty 4.1 has too.
On Boot 4.0.10, the OpenTelemetry starter brought protobuf 4.32.0 by a shorter path than ours, and the start failed. So the starter names protobuf itself.

## Tests with no mesh

A property that turns the starter off could reach production by mistake. So it stands back only in a context of Spring's test framework that has neither `pmesh.control` nor an `Enforcer` bean.

## Wrong guesses

- That compiling against the old client shows all differences. One `catch` of two exceptions compiled against both, and its bytecode did not verify on 3.9.
- A test's exports stopped after a tightening, and the exporter's thread was suspected. The test's own thread had applied the policy after holding a faith, and so labelled its later requests.
- A trial application failed with "parameter name information not available", which looked like a missing compiler flag. It was [the agent](bugs/parameter-names-lost.md).
- The first systemd unit restarted every exit. A root that has been replaced would have taken its seat back, so it now exits with a code of its own.

## What was checked

| Check | Result |
| --- | --- |
| A packaged trial application with a real RabbitMQ, Quartz in guarded tables, OTLP over HTTP, a streamed `Flux` and a route's source | On Boot 3.5.16, 4.0.10, 4.1.3 and 4.2.0, allowed flows arrived and forbidden ones did not. Its own test passed with no cluster. |
| `AdoptionTest`, with three callers at up to 20 requests a second | It passed on 4.2.0, and through `examples/spring/boots` on 3.5.16. On 4.0.10 and 4.1.3 that script had left out the cache starter, and it has not run since that was mended. |
| The unit | `systemd-analyze verify` passes. No systemd has run it. |
| `control.yaml` and `service.yaml` | Kubernetes 1.34's API server takes them, with strict validation and no warning from the restricted pod standard. |
| The control nodes' command from that manifest | Three nodes in network namespaces, with SPIFFE certificates from OpenSSL, fenced a first policy and became ready. |

Not checked: `authority.yaml`, the CSI driver's attributes, the Dockerfile, OTLP over gRPC, log records' export, and the new export under OpenTelemetry's own agent.
At each shutdown the trial application logged two refusals of an unlisted connection, whose origin was not found.
