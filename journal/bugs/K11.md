# Stores of libraries that the agent does not know dropped labels

It was a limit in the manual, with Ehcache as the example.

**Mended by an earlier change:** any class that is called a cache, queue, future or lazy value is followed by the usual names of its methods.
[Holders](../unknown-holders.md) says how. The test is `OtherLibrariesTest`.

**Open at first:** a store that is called none of these. The test is `OpenBugsTest.aLibrarysStoreThatIsNotCalledOne` in the test kit, then expected to fail.

K55, a value in a field or a plain map, is the same bug. Its test is `OpenBugsTest.aValueInAPlainMap`.

## Given up at first

No fix was built. This shows that none is possible for an agent that advises methods and keeps one label for a zone. Take a request that has read a faith, and two programs:
`last = faith` and `last = "home"`, where `last` is a field. Neither makes a call, so the agent sees the same in both, and must treat a later reader of `last` alike. Either the first leaks, or every request
that follows a labelled one is raised. The second was measured for one thread in [K8](K8.md): 83 of 174 tests fail. Advice on maps would only move the line, as a field still holds any value.

Rewriting every write of a field sees the store, but not where the value came from. It would give each counter, pool and lazily filled table the label of the first secret request that touched it.
To spare those needs a label on each value, through copies, arithmetic and branches, in the JDK and in native code too. That is another system.

## Fixed

The [barriers](../heap-barriers.md) stamp each place with its writer's label. Counters do get needless labels, as feared above, and the policy can exempt their classes. The test is `SharedPlacesTest`.
