# resume-skips-recovery

**Found by** a reader of the code (a model), as a suspicion.

**How it showed.** The roots were rolled back, and the cell that could show it was down. `policy apply --resume` excused that cell and exited with 0. A withdrawal that another cell's audit still had was undone, and the fence did not wait for reserves of the lost time.

**Cause.** Only suspended roots made up for a loss. Roots that [awaited wardens](../awaited-wardens.md) were taken to have lost nothing, which is just what nobody knew. An excused cell was also read on its return only after a restore.

**Fix.** Every resume of roots that give no leases takes one path. It needs each cell's audit or `--without-audit`, takes choices and peers' labels from there, and waits out forgotten reserves. A cell that returns is read for both.

**Not taken.** Suspending first. Every database would then need a vouch, though stores are witnesses of their own.

**Cost.** After a power cut that destroys a cell, the resume needs the flag, its fence takes 93 s, and peers count as holding all that they may until they are `emptied`.

**Test.** `HalfCellTest`, `FormerPlanesTest` and `LostSpanTest`.
