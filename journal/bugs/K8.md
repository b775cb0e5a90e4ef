# A value that left its scope was sent as public by a later zone

Found by a model that wrote small programs from the manual.

**Mended by an earlier change:** a task's result that a thread takes in no zone. The thread keeps the label. The test is
`OtherLibrariesTest.aResultTakenInNoZoneRaisesTheZonesEnteredAfterIt`.

**Open:** a variable that outlives its scope. [Holders](../unknown-holders.md#code-in-no-zone) says why. The test is `OpenBugsTest.aVariableThatOutlivesItsScope` in the test kit, expected to fail.
