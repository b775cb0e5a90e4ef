# boot-jar-cannot-start

**Found by** an independent tester (a model).

**How it showed.** In a Spring Boot jar, the enforcer always died at its start with a `StackOverflowError`. No test starts such a jar, and the one that imitates its class loader did not imitate this.

**Cause.** Boot's loader registers a cleaning action for each class that it inflates. The advice on that, from cd138197, asks `Author` whose action it is, and so loads `Author`.

**Fix.** The advice passes over the actions of Boot's loader by their name, which needs no class. Another loader that does the same would still fail. Loading all that the advice needs beforehand would cover it, and was not tried.

**Cost.** None.

**Test.** `AgentStartTest.alsoIfThatRegistersACleanerForEachClassAsSpringBootsDoes` hung without the fix, until Maven gave up. The finder's real Boot jar starts on JDK 17 and 25.
