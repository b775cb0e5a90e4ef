# cache-taken-for-the-meshs

**Found by** a model that read the code. A cache whose first write came from the mesh's or a guarded client's code never had labels.

**Fix.** It counts as theirs only if that writer's class also has a cache in a field. Code that was only handed a map or a function has none.
To go by who made the cache would have missed those made before the agent starts, and to ask at each write would put a look at the stack into each check.

**Cost.** One look at a class's fields for each cache. **Test.** `OpenBugsTest.aCacheThatAClientsCodeWritesFirst`.
