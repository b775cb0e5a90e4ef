# A copy with an empty `data` was never rebuilt

Found by an independent tester (a model).

**How it showed.** Its keeper logged a missing file every 8 s.

**Cause.** Any folder counted as data, and a start that failed before there was a process was not counted.

**Fix.** An empty folder is no data, and every failed start counts.

**Cost.** None.

**Test.** `LostDisksTest.standbyWhoseDataIsTakenAwayStopsConfirmingAndIsRebuilt`. Without the fix the copy never came back. The finder's script now passes.
