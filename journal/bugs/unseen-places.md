# unseen-places

**How it showed.** The barriers came with a list of places that they miss. 87e1fe6a had caught two of them in cached values, by hashing each value at each read.

## Closed

The tests are in `ThroughFrameworksTest` and `VariablesTest`.

| Place | Rule |
| --- | --- |
| An array that a framework finds in a collection or another array | To read it, code must cast it or ask reflection for its length. Frameworks get a barrier at those two steps, and no other. A barrier where the JDK's collections hand out items would have missed Guava's, and cost each iteration |
| A collection that a framework fills | A container that is passed to a framework, or that reflection hands out of a woven object, is stamped by whoever writes to it. This replaces the names `...Into` and `...ForUpdating`. To stamp every container for any writer was measured earlier: one Spring event raised all later requests |
| An array that a framework is passed | It is compared with a copy after the call. A barrier at each of the frameworks' stores would have missed `arraycopy` and `Unsafe`, and been in every parser's loop. If a framework's object keeps the array, a write to that object stamps it too |
| An array that a framework finds and writes | A store in a method that casts, or by `Array.set`, stamps an array that woven code has shown |
| A map's entry that a framework sets | Frameworks get a barrier at `Map.Entry.setValue`, which is rare in their own state |
| gRPC's `Metadata`, and Kafka's and Netty's headers | They are listed as a framework's objects and not as plumbing. The test is in `WeakTableTest` |
| A field behind any handle | Each accessor from a `Lookup` is wrapped, and a static `VarHandle` is asked for its field |
| What a serialisable lambda captures | Its wrapper has the same interfaces, and the lambda's serial form |
| A scope that a wrapper opens | A call to a class with a `Scope` in a field counts as one to the scope |
| An argument that a call writes to before it throws | A call's loans are in a variable that the method's handlers and its end settle too. A handler for each call would have needed a frame that suits all the handlers around it |
| A scope that a constructor opens | Constructors have their variables tracked, with one handler on each side of `super()`. Such a class's final fields get barriers |
| Any serialisable method reference | It is made twice. One has a bridge and runs, and the other is serialised. The earlier guess, that it can have no bridge, took the two for one object |
| A method that is too large | Each run raises the process's floor to all that it has held (`OversizedTest`). That blocks a mixed service's public work, until the method is split or exempt |
| A class that cannot be woven, or is only named as a framework's | See [unwoven-class-fails-open](unwoven-class-fails-open.md) and [listed-package-has-no-barriers](listed-package-has-no-barriers.md) |
| Kafka's caches, Netty's maps, and Vert.x's JSON and shared data | They are listed as a framework's objects (`HoldersTest`) |
| Netty's buffers, settings, semaphores, and the names of threads and loggers | See [plumbing-holds-data](plumbing-holds-data.md) |
| A DOM's nodes | Each leads to its document, as a view does |
| A framework's state that another of its objects hands out | See [part-of-an-object-unlabelled](part-of-an-object-unlabelled.md) |
| An interned object | Whoever brings it first stamps its key, and whoever is given it reads that |
| A comparator's failure | A sorted container whose store throws is read. To read at every store would have raised all who only add |
| A suppressed exception, or a value in the MDC, where exits are not guarded | They are labelled there too |
| A meter's tag that data chose among literals | Code that lists the meters itself gains its maker's label |

## Left, and why

| Place | Why no rule closes it |
| --- | --- |
| A framework's own state behind a question; a tag that it computes; meters through JMX | It takes barriers inside frameworks. Those cost 1.9 times the CPU, and raised 400 of 400 public requests, since frameworks fill their caches in whichever request comes first |
| A framework's write to an array or collection that it got by iterating or a plain call | To mark every one that woven code returns would give each a weak reference |
| Its write to a passed array on its own thread, or in a `super()` that throws. A read that races with the call | The comparison comes when the call ends, and the JVM allows no handler around `super()`. To stamp before the call would label every shared array that a framework only reads |
| A server's pooled objects, such as its responses | A stamp would pass to the object's next user |
| Native memory | No bytecode touches it |
| A variable whose scope is opened and closed behind an interface | A method is woven before its callees are known. To track all variables of all methods would put a call at each load and store |
| A collection that changes under a stream that is kept | The collection is read when the stream is made. A stream runs once, so requests seldom share one. See [racing-call-unlabelled](racing-call-unlabelled.md) |
| A write that did not happen | No code runs, so no barrier can. To label all that a branch could have written takes an analysis of the whole program |
| A method that is running at a late attach | The JVM does not take new code for it |

A service with `one_label` has none of these gaps, and a `Sealed` value is safe in each.
