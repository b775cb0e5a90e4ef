# racing-call-unlabelled

**Found by** an independent tester (a model), who ran each of [170 programs](../warm-programs.md) 1,500 times with its reader and writer at once.

**How it showed.** Jackson wrote out a `ConcurrentHashMap` while another request put a faith in it. In 2 of the runs the JSON had the faith and the reader no label. Thirty-two more programs failed in this way, most of them with a data race of their own.

**Cause.** Code with no barriers reads a container's stamp when it begins to walk, and a concurrent container shows later writes. From the other side, a call [that raises its zone](rise-inside-a-write.md) stamps again only when it returns.

**Closed.** The iterators of the JDK's concurrent maps and sets read their map's stamp after each item. `RacingCallsTest.aSerialiserGainsWhatIsPutWhileItWalks` failed without that.

| Race | What closed it |
| --- | --- |
| A stream over a concurrent container, or the function of its `forEach`, `removeIf`, `replaceAll` or a bulk operation | The spliterator and the function are wrapped, and read the container's stamp before each item. The wrappers are defined in `java.lang`: advice that asks who called it would take a frame of the mesh's for plumbing |
| A reader between a call's rise and its return | The zone has a list of its open writes, and stamps their objects before it rises. Arrays, builders, buffers and the plain collections are left out, as no other thread may read them meanwhile. A call that throws stays on the list, so a later rise of that zone labels its object needlessly |
| An array or a plain collection that a call is given, while another thread writes it with no lock | It is read again after the call |

To raise each walker's zone from the writer's side, as a cache's ledger does, was not built. Every walk of a framework's own map would have to enlist, and nothing tells when a stream has ended.

**Open.** Both need a program that is wrong in another way. `RacingCallsTest` shows the first.

| Race | What would close it |
| --- | --- |
| A data race on an array or plain collection that a framework finds inside its argument | Barriers at each of the frameworks' own loads, which [cost 1.9 times](../heap-barriers.md) |
| A call in no zone that loads labelled data and stores it in a shared object, before it returns | The same list of open writes for each thread |

None of these came with [routes](../routes.md): the reading races showed as often before them.
