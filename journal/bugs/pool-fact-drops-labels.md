# pool-fact-drops-labels

**Found by** an independent tester (a model).

**How it showed.** A request borrowed from a keyed pool of Commons Pool's by a faith, and another listed the keys with no label. So went a text that the pool's factory had made from a faith.

**Cause.** The library was listed as plumbing, so that pools of connections spread no labels. That keeps only what woven code gives back to a pool. Keys and the factory's results pass inside the library.

**Fix.** A pool whose factory is woven has the labels of all who made it an object or a key. Those of DBCP and Jedis have a listed library's factory, and stay public.

**Tests.** `LibraryFactsTest.aPoolsKeysKeepTheirLabel` and `whatAPoolsFactoryMadeKeepsItsLabel`, which failed without it.
