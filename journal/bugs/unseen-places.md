# unseen-places

**How it showed.** The barriers came with a list of places that they miss. 87e1fe6a had caught two of them in cached values, by hashing each value at each read.

## Closed

The tests are in `ThroughFrameworksTest` and `VariablesTest`.

| Place | Rule |
| --- | --- |
| An array that a framework finds in a collection or another array | To read it, code must cast it or ask reflection for its length. Frameworks get a barrier at those two steps, and no other. A barrier where the JDK's collections hand out items would have missed Guava's, and cost each iteration |
| A collection that a framework fills | A container that is passed to a framework, or that reflection hands out of a woven object, is stamped by whoever writes to it. This replaces the names `...Into` and `...ForUpdating`. To stamp every container for any writer was measured earlier: one Spring event raised all later requests |
| A field behind any handle | Each accessor from a `Lookup` is wrapped, and a static `VarHandle` is asked for its field |
| What a serialisable lambda captures | Its wrapper has the same interfaces, and the lambda's serial form |
| A scope that a wrapper opens | A call to a class with a `Scope` in a field counts as one to the scope |

## Left, and why

| Place | Why no rule closes it |
| --- | --- |
| A framework's own state behind a question or a second view; a tag that it computes; meters through JMX | It takes barriers inside frameworks. Those cost 1.9 times the CPU, and raised 400 of 400 public requests, since frameworks fill their caches in whichever request comes first |
| A framework's write to an array or a map's entry, or to a collection that it got by iterating or a plain call | An array's store has no code to put a barrier in but the framework's, and an entry has no way back to its map. To mark every collection that woven code returns would give each a weak reference |
| Native code and memory | No bytecode touches them |
| A variable behind a constructor, an interface or several classes | A method is woven before its callees are known. To track all variables of all methods would put a call at each load and store |
| An unbound serialisable method reference | Its serial form names its target, and its class checks that name as it reads it back, so it can have no bridge |
| A write that did not happen | No code runs, so no barrier can. To label all that a branch could have written takes an analysis of the whole program |
| A method that is running at a late attach, or is too large | The JVM does not take new code for them |

A service with `one_label` has none of these gaps, and a `Sealed` value is safe in each.
