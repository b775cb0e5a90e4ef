# unlisted-state-keeps-erased

**Found by** an independent tester (a model).

**How it showed.** Keyed state whose changelog is not under `subjects` served an erased member's value, also after a restart. The manual said that it would not.

**Cause.** Such a state's keys are nobody's, so it never asks whose value it holds.

**Fix.** None was built. The manual is corrected, and this is **open** under [erasure-leaves-copies](erasure-leaves-copies.md).

**Cost.** None.

**Test.** `ErasedRecordsTest.aStateThatIsNotUnderSubjectsKeepsHerValue` is expected to fail.
