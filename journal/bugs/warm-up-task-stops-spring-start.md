# warm-up-task-stops-spring-start

**Found by** an independent tester (a model).

**How it showed.** A bean waited at the start for a task that read a faith. Tomcat could then not make its folder, or every scheduled job had religion for good.

**Cause.** The main thread keeps the label of a result that it takes, and Spring went on to use that thread.

**Fix.** Once a bean is ready and no code of the application's is on the stack, the starter turns that label into the thread's past.

**Cost.** A later bean that reads the first one's field has a raw value, and its zones no longer gain the label by chance. A listener or runner still leaves its label on the thread.

**Test.** `StartTest.aLabelThatABeanLeavesOnTheThreadIsOnlyItsPastAfterwards`. Its first run showed that the starter's own frame was taken for the application's.
