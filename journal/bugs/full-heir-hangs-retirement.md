# full-heir-hangs-retirement

**Found by** a model, as a lead. It was confirmed by reading, not on a cluster.

**How it showed.** `retire-cell` would wait without end for a warden of the heir whose disk is full.

**Cause.** Its timeout counted only wardens that do not answer.

**Fix.** It also counts an heir that cannot write, and names it. The command can be run again once there is room.

**Test.** `CellRetirementTest`, on a made-up status. It tests a new method, so it was not run without the fix.
