# Stores of libraries that the agent does not know dropped labels

It was a limit in the manual, with Ehcache as the example.

**Mended by an earlier change:** any class that is called a cache, queue, future or lazy value is followed by the usual names of its methods.
[Holders](../unknown-holders.md) says how. The test is `OtherLibrariesTest`.

**Open:** a store that is called none of these. The test is `OpenBugsTest.aLibrarysStoreThatIsNotCalledOne` in the test kit, expected to fail.
