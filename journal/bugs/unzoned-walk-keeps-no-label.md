# unzoned-walk-keeps-no-label

**Found by** an independent tester (a model).

**How it showed.** A thread in no zone serialised a labelled list, entered a zone, and sent the text to ads.

**Cause.** Barriers inside the JDK never left a label on a thread, since a server's thread meets them between two requests.

**Fix.** The thread keeps the label if woven code asked, through nothing but the JDK and frameworks. Only the stack tells that. To keep it always would let one stamped buffer label all later requests of a server's thread. A mark at call sites would miss static calls and a record's `toString`, and cost every call.

**Its cost.** A look at the stack, when a thread with no zone and no task meets a stamp that it lacks.

**Test.** `PreloadedTest.aThreadInNoZoneKeepsWhatASerialiserReadForIt`.
