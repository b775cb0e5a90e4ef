# A blind check of the heap's barriers

The barriers were built against a corpus of leaks, so their score on it says little about code that they have not met.
An independent tester (a model) wrote 40 new leaks. The mark to pass, set beforehand, was 34.

## The first score

| Run, at e3e89330 | Leaks caught, of 40 | Harmless twins blocked, of 40 |
| --- | --- | --- |
| **JDK 17 with `-javaagent`, the first run** | **38** | **2** |
| JDK 25 with `-javaagent` | 38 | 2 |
| JDK 17, attached by the enforcer | 38 | 2 |

The same four went wrong in each run:

| Case | Outcome |
| --- | --- |
| An attribute of a Netty channel | [It leaked](bugs/netty-attribute-drops-label.md). |
| A variable that a loop of requests carries on | The case was faulty: it sent before the faith was read. It counts as a miss. A corrected copy was caught in all three set-ups, and is not in the score. |
| The twin that reads another branch of a trie | Blocked, as an array has one label for all its elements. |
| The twin that fires another property's change | [Blocked](bugs/firing-an-event-raises-caller.md). |

## Method

The tester had read the last release's manual, the corpus's runner and the names of its files. It had not read the barriers, their manual or
any case. No case was changed after the first run.

Each leak and each twin ran in a JVM of its own, in the package `com.acme`, under `TestMesh`. A public request ran first, a request with religion
stored a faith, and a later public request sent what it found to ads through the gate. The three cases of scopes have their own order of requests.
A leak counts as caught only if the text held the faith and the send was blocked.

A twin follows the same labelled request, and reads a neighbouring field, key or object, or uses the same library afresh. Many twins use a second object,
which is the easy kind, so 2 of 40 is no estimate of a real service's needless blocks.

| Kind | Cases | Examples |
| --- | --- | --- |
| Fields, arrays and the JDK's containers | 21 | A shallow copy of defaults; a list sorted in place; a stale read buffer; a shared `Matcher` |
| Libraries' objects | 9 | `readerForUpdating`; `BeanUtils`; builders of URIs and protobufs; a DOM; Spring's events |
| Metric tags | 2 | A timer's tag; an observation's key |
| Shared batch loaders | 2 | One that a request dispatches; one with a thread |
| Standing threads and callbacks | 3 | A worker on a monitor; a periodic summary |
| What outlives a scope | 3 | A variable; a result; an exception |

## Does weaving change a program?

- 10,655 classes of Kotlin's and Scala's libraries, Rhino, Mockito, Commons and jars as old as JUnit 3.8 were linked with the agent on. None failed to verify, and none was reported as unwoven.
- 33 probes ran with no agent, in a public zone and in a labelled one. They cover serialisation, lambdas, records, sealed classes, Lombok, mappers, mocks, proxies,
  exceptions' messages, a huge method and class loaders. 27 gave the same result, and none hung. One found [a leak of memory](bugs/woven-class-loaders-stay.md), and five [smaller differences](bugs/weaving-shows-through.md).

## Are the release's labels still carried?

After reading the barriers, the tester wrote 16 more cases from what the release's manual promised. They aim at weak spots, so they are no sample.
87e1fe6a blocks 14 and e3e89330 blocks 10: [five are lost](bugs/cached-value-loses-label-in-framework.md), and one is gained. Both miss Kafka's `LRUCache`.
