# Adopting an application that we did not write

An independent tester (a model) took spring-petclinic-microservices (0c39b29a, Boot 4.2.1) from plain, through observing, to enforcing and back, by the manual, with the code of 58e0555a.
**The check failed.** The round trip works with no change to Java code, but [the forbidden data leaked](bugs/spring-ai-memory-leaks.md) after its block, and allowed requests failed.

## The set-up

Customers, vets, visits and the chat service got the starter. The WebFlux gateway, Eureka and the configuration server stayed plain. The model and Zipkin were mocks.
The application ships for MySQL and HSQLDB, so the plain version first got PostgreSQL's driver and a translated schema. It ran on stock PostgreSQL 15, as the owner with a password and no superuser. It has no Kafka.

The policy was written by hand, and kept owners' addresses and telephones from the model. `policy init` marked both columns too.
About 11 requests a second of ten kinds, four of them writes to tables, went through the gateway for nine and a half minutes. The machine was overloaded by other work, and there was one run.

## Results

| Stage | Allowed requests | Failed |
| --- | --- | --- |
| Plain, and enrolling | 177 | 0 |
| Replacing instances with guarded ones | 1,828 | 1 |
| Observing, twice | 431 | 0 |
| Enforcing, twice | 3,180 | 2 |
| Going back, and plain again | 407 | 0 |

- The first failure was the tester's, who withdrew the old chat instances before the gateway knew the new one.
- The other two were ordinary chats, blocked during or soon after a forbidden one. For the first, `why` named the field `kotlin.SafePublicationLazyImpl._value`. The second was not traced. All chats share one memory, so they may have carried telephones.
- Outside the load, one more allowed call failed while observing: a guarded service refuses a guarded caller on a port with no TLS. The report advised `pmesh.outside`, which the HTTP page says is refused too. Only the callee's log had the right cure.
  From then on the chat service called a second customers instance, with TLS and outside Eureka. A gateway that speaks TLS was not tried.
- All 947 acknowledged inserts were counted in the tables. After `unenrol`, a dump of the schema did not mention `pmesh`.

Customers, vets and visits each needed one dependency and three properties: `pmesh.edge`, `pmesh.database` and `server.ssl.enabled`. The chat service needed three more, to reach customers at a fixed address.
That is four lines and seven, with the dependency on one line, and without the Maven repository's setting.

The report named the forbidden flow: `genai -> net:127.0.0.1:9500: contact does not allow assistant`. In the first round that finding came from a label on the whole process, before any telephone was sent.
In the second it came from customers. Enforcing then blocked that request, and the next chats leaked its data. The report also found Eureka and Zipkin, which were listed as `stateless` sinks with public sources.

One of seven guarded starts failed, with Hibernate's "Unable to determine Dialect for PostgreSQL 15.18". The same jar had started twice. The cause is not known.

## The prepared cases

All 15 cases of leaks, losses and crashes were right, but not in one run. At 58e0555a twelve were, and two more in a second run, after a set-up that timed out and one that lacked Redis.
The case for Boot 4.1.0 crashed, because the checkout had kept sources from the earlier protoc: Maven does not generate them again when its version changes. It was right at d262af6c, with `core/protocol/target` deleted.
PetClinic had run on those older generated sources too.

Of the heap's cases, at both commits, 49 of 50 leaks were caught, and the one missed goes through the MDC. Three of 48 harmless cases were raised, and 8 of the 12 that share a slot.
