# racing-call-unlabelled

**Found by** an independent tester (a model), who ran each of [170 programs](../warm-programs.md) 1,500 times with its reader and writer at once.

**How it showed.** Jackson wrote out a `ConcurrentHashMap` while another request put a faith in it. In 2 of the runs the JSON had the faith and the reader no label. Thirty-two more programs failed in this way, most of them with a data race of their own.

**Cause.** Code with no barriers reads a container's stamp when it begins to walk, and a concurrent container shows later writes. From the other side, a call [that raises its zone](rise-inside-a-write.md) stamps again only when it returns.

**Closed.** The iterators of the JDK's concurrent maps and sets read their map's stamp after each item. `RacingCallsTest.aSerialiserGainsWhatIsPutWhileItWalks` failed without that.

**Open.** `RacingCallsTest` shows the first two.

| Race | What would close it |
| --- | --- |
| A stream over a concurrent container, or the function of its `forEach` | A wrapper around each spliterator and function, as most have no way back to their map. It was not built or measured |
| A reader between a call's rise and its return | A list of each zone's open writes, to stamp at every rise |
| An array or a plain collection that the JDK or a framework reads while another thread writes it with no lock | A second read of every argument after every call. A lock around both closes it too |

None of these came with [routes](../routes.md): the reading races showed as often before them.
