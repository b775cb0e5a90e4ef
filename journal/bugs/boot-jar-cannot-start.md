# boot-jar-cannot-start

**Found by** an independent tester (a model).

**How it showed.** In a Spring Boot jar, the enforcer always died at its start with a `StackOverflowError`. No test starts such a jar, and the one that imitates its class loader did not imitate this.

**Cause.** Boot's loader registers a cleaning action for each class that it inflates. The advice on that, from cd138197, asks `Author` whose action it is, and so loads `Author`.

**Fix.** The advice is run once before it is installed, so it has its classes. A first fix passed over Boot's loader by its name, and left any other to fail. A guard against re-entry would not do: the inner call would define a class that the outer one is loading.

**Cost.** None.

**Test.** `AgentStartTest.alsoIfThatRegistersACleanerForEachClassAsSpringBootsDoes` hung without the fix, until Maven gave up. Its loader is now in no package of Boot's. That passed before the second fix too, as other advice happened to load the same classes first.
