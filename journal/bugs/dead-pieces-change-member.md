# dead-pieces-change-member

**Found by** an independent tester (a model).

**How it showed.** Ads read the pieces of her large dead letter after her withdrawal.

**Cause.** A piece has a made-up key, which passed for a member.

**Fix.** A letter with `pmesh.omitted` keeps its members in its label. One whose label names none, as from an earlier release, has unknown members. A key that is no id would have kept a consumer that needs consent from parking at all.

**Cost.** About 20 bytes a piece.

**Test.** `MembersRecordsTest.thePiecesOfALargeDeadLetterAreStillHers`.
