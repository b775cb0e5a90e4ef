# root-restart-awaits-lost-cell

**Found by** an independent tester (a model), as a fault of a new fix.

**How it showed.** With one root and one cell lost, an orderly restart of a second root stopped all leases. After a resume, the next cold start stopped them again.

**Cause.** A pair that rejoins by a farewell counted as a [start from disks](../awaited-wardens.md), and a resume excused a cell only once.

**Fix.** A pair waits for nobody. An excused cell stays so until most of its wardens call.

**Test.** `ColdStartTest.aPairThatRejoinsByAFarewellDoesNotRestOnItsDisks` and `UnseenLossesTest`.
