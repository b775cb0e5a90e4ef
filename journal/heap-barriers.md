# Barriers in the heap

**Problem.** One request kept a faith in a field or a `HashMap`, and another sent it to ads. The agent knew holders by name, and a model's corpus
of 110 such leaks found 11 caught. To see changes in place it hashed whole object graphs, which once slowed Spring's PetClinic from 2,500 requests a second to 17.

## Options

A model's throw-away prototype, with bits for labels, measured these first.

| Barriers in | Caught, of 110 | CPU on PetClinic |
| --- | --- | --- |
| The application | 82 | |
| H: also every unlisted library | 85 | 1.05 to 1.10 |
| K: also every field of the JDK's containers | 97 | 1.12 |
| The same, whoever calls them | 102 | 1.30, and one Spring event raised all later requests |
| All frameworks too | 89 | 1.90 |

H and K were then built, behind `-Dpmesh.heap.containers`. This K differs from the prototype's: woven code stamps a container at the call, following views to what they wrap, and the JDK's classes
only check once in each method that reads. So a list needs one stamp and no flag on the thread, and H and K differ only in those reads.

| | None | H | K |
| --- | --- | --- | --- |
| PetClinic REST, µs of the request's thread, mean of the last four rounds of 6,000; three JVMs side by side on a shared machine | 1,340 | 1,481 | 1,506 |
| Its public requests raised, of 24,000 between as many labelled ones | 0 | 0 | 0 |
| Main job, µs a request, first comparison | 7,772; 8,858; 10,268 | | 8,041; 9,711; 12,382 |
| The same, second comparison | | 10,668; 9,588; 9,731 | 10,404; 10,393; 10,218 |
| Needless blocks there | 0 | 0 | 0 |

The main job was `pmesh bench workloads/evening-peak.json --rate 1500 --seconds 15 --drain 5 --no-faults` on 32 cores, in turns, after 45 and 35 s of warm-up, at 66fc0ad5.
Neither comparison is good. In the first, each run was slower than the last as the host grew busy; its quietest pair differs by 3.5% and its medians by 10%.
In the second the host withheld about a sixth of the cores, and one run of each side shed requests. The compilers were probably still at work in both. **The goal of 3% is not shown to be met.**

**K is the default.** Under H, a serialiser that walks into a shared list gains nothing, and that is how most replies are made.
K catches 49 of a corpus of 50 leaks, and raises 3 of its 48 harmless cases: another slot of an array, another cell of a Guava table, and a framework's call whose result is dropped.
It misses a value in the MDC, in a process whose exits are not guarded. An independent tester (a model) wrote 40 new leaks, and 38 were caught.

## Where a stamp is kept

Shadow fields were not built at first; [they came with a profile](agent-cost.md). A class that is loaded before the enforcer cannot gain one, so a table is needed anyway, and a field shows to serialisation and mappers.
An object gets an identity hash with its first stamp, so a read looks at the object's header, or at a flag for the field's name, before the table.

| ns of the thread, best of six loops on a busy machine | No agent | Public | Labelled |
| --- | --- | --- | --- |
| A field's read; write | 0; 2 | 1; 16 | 1; 19 |
| `HashMap.get`; `put` | 2; 2 | 7; 29 | 58; 42 |
| A loop over a list of ten | 11 | 119 | 158 |
| A new list of three that escapes (1,400 in the prototype) | 58, a noisy loop | 16 | 28 |
| A new bean and one setter | 18 | 35 | 455, and about 1,000 in the collector |

An object needs no stamp until it leaves the method that made it, which removes the list's cost. The bean's remains, and is what shadow fields would save.
A public write still looks up its zone. To skip objects that this request made was rejected: a lazy singleton is made by a request too.

## Needless labels

- The prototype took any call to a framework for a write unless it was listed. Here a call whose result is used is a question, unless its name stores or it returns its receiver. `JwtDecoder.decode` and the like then need no entry.
- A class initialiser or lazy field has only the label of what it reads. That would leak from an object of one request's that fills a shared list, so such a class stamps itself when it is made.
- A `computeIfAbsent` whose function captures and reads nothing spares its own later calls. That was meant for JHipster's sortable properties, and did not help: their function captures.
- Exemptions are applied at the read. At the write they would be cheaper, but to add one would need a restart, and to remove one would leave old data bare.
- JHipster's sample raised all 221 public requests, through state that it really shares: its own map of credentials, whose size each miss reads, and Hibernate's second-level cache.
  With that class exempt and that cache off, 21 were raised: 20 by its map of sortable properties, and one by a Spring cache that has one label. H and K did the same. No framework's internals raised any.
- The stand-in shared lazily opened pools, a counter of ids and its admission limit. The first two were changed. The last was exempt at first. It now gives up a place when the stream closes, outside the zone.
- A block's message does not name the writer. It is public text, and which site wrote may depend on the secret. `pmesh why` does.

## What failed

- Weaving a loaded record with `@Nullable` on a component corrupted it, and the stand-in died of `NoSuchFieldError`. It is JDK-8376185. Those annotations are now left out for a loaded class.
- A session value's label was first found by serialising it, which ran its `writeObject` three more times. It is now a walk over fields.
- The wrapper of a labelled lambda is not a hidden class, so Vert.x's executor lost its zone. Pools now ask whether a class is synthetic.
- The tester found five leaks that the fingerprints had caught: arrays and public fields that a mapper reads, and collections that a framework fills. Each has a barrier now.
- Quartz keeps its hook. It copies job data inside the scheduler, and barriers there would label the scheduler's thread for good. That was argued, not tried.
