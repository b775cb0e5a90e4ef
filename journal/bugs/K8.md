# A value that left its scope was sent as public by a later zone

Found by a model that wrote small programs from the manual.

**Mended by an earlier change:** a task's result that a thread takes in no zone. The thread keeps the label. The test is
`OtherLibrariesTest.aResultTakenInNoZoneRaisesTheZonesEnteredAfterIt`.

**Open at first:** a variable that outlives its scope. [Holders](../unknown-holders.md#code-in-no-zone) says why. The test is `OpenBugsTest.aVariableThatOutlivesItsScope` in the test kit, then expected to fail.

## Given up at first

**Tried.** Each zone that a thread enters started with the label of those that it had left. 83 of the test kit's 174 tests then failed, as one faith closes a thread for good.

**Why the agent cannot do better.** `try (a) { x = read(); } try (b) { send(x); }` and the same with `send("home")` make the same calls, but for the value. To tell them apart,
a label would have to follow each value through copies, arithmetic and branches, in the JDK and in native code too. A zone has one label so that nothing need do that.
What a thread prints or writes in no zone is checked: see [K14](K14.md).

## Fixed

A method that opens a scope, or calls one that returns from a scope, keeps a label for each of its variables. To use one raises a later zone, and in no zone labels that statement alone, so a thread is not closed for good. See the [barriers](../heap-barriers.md). The test is `VariablesTest`.
