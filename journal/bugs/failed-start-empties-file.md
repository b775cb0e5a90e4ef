# failed-start-empties-file

**Found by** an independent tester (a model).

**How it showed.** A start failed for a missing input file, and left the output file empty. Stock Java keeps it.

**Cause.** The relay opened its target before the JDK had looked at the input. An invalid argument did the same.

**Fix.** The command is judged first, then the input is opened, and then the outputs.

**Its price.** An input file is opened twice.

**Test.** `ChildrenTest.publicOnesBehaveAsWithNoEnforcer`.
