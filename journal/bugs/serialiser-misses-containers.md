# serialiser-misses-containers

**Found by** an independent tester (a model).

**How it showed.** Jackson, a record's `toString` and streams read eight kinds of labelled container with no label.

**Cause.** Only listed classes of the JDK looked for their own stamps, and constructors' references had no bridge.

**Fix.** Reflection checks what it hands out. All views of the JDK's containers check, found from their nests and not from a list. So does each framework's object that is listed or printed, and a builder whose length is asked. Constructors have bridges.

**Its cost.** The agent reads the methods of each framework's class as it loads. Rare views take a slow path.

**Test.** `ContainersTest` and `HoldersTest`.
