# pipeline-close-drops-data

**Found by** an independent tester (a model).

**How it showed.** Code closed each child's input after `startPipeline`, which is harmless in stock Java. `seq 100000 | wc -l` then gave 0, with status 0. `destroy` cut the input too.

**Cause.** The relay wrote to the very stream that `getOutputStream` gives, and took its closing for a reader that wants no more.

**Fix.** A later child reads a pipe of the agent's own, `ChildInput`, so the application gets the JDK's null stream. A second end stays open until a denied child is killed, which then cannot take the denial for the end of its data.

**Its price.** One more descriptor for each link.

**Test.** `ChildrenTest.publicOnesBehaveAsWithNoEnforcer`.
