# A write on a full disk emptied a warden's witness

**Found by** an independent tester (a model).

**How it showed.** The wardens' disks filled up, and a change was committed. Their `version-*` files then had no bytes, also once there was room. Roots that later went back past a tightening served the old policy.

**Cause.** Closing Ratis's atomic stream renames its draft over the file, also after a failed write. And nothing wrote again until the next edition. A root's list, pledge and snapshots were written by the same call.

**Fix.** A failed write aborts the draft. A warden tries again ten times a second, for its position and its cells.

**Left.** A full disk holds up no fence. So a warden that stops before it has room again is no witness to what was fenced meanwhile.

**Cost.** None.

**Test.** `FullDiskTest`.
