# Stores of libraries that the agent does not know dropped labels

It was a limit in the manual, with Ehcache as the example.

**Mended by an earlier change:** any class that is called a cache, queue, future or lazy value is followed by the usual names of its methods.
[Holders](../unknown-holders.md) says how. The test is `OtherLibrariesTest`.

**Open:** a store that is called none of these. The test is `OpenBugsTest.aLibrarysStoreThatIsNotCalledOne` in the test kit, expected to fail.

K55, a value in a field or a plain map, is the same bug. Its test is `OpenBugsTest.aValueInAPlainMap`.

**Why it stays.** This is an argument, and was not tried. A store is any field, and a field's write is an instruction with no method to advise. Rewriting all of them would give each counter, pool
and lazily filled table the label of the first secret request that touched it, and every later request reads some of those. To spare them needs to know whether the value came from the secret, which is [K8](K8.md).
A look without a bound through the application's objects showed this in small: see [K13](K13.md).
