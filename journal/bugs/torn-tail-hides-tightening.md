# torn-tail-hides-tightening

**Found by** the developers (models), who listed it as known.

**How it showed.** A lone root's log lost its tail. The root took that for a torn write, and served the policy from before an acknowledged tightening.

**Cause.** A log cannot say how long it once was. Among three roots the other logs do.

**Fix.** A lone root syncs the index of its last change to a second file (`LogEnd`) before it answers. A log that ends earlier counts as a backup, so the root suspends.

**Not taken.** The same for larger groups would add a sync to each commit, for a case that rule 7 already covers: one short log is one disk that went back.

**Cost.** One more synced write of 8 bytes for each change of a lone root. It was not timed.

**Test.** `LostDisksTest.aLoneRootWhoseLogHasLostItsTailServesNoOldPolicy`, which was expected to fail before, and `starts.pml`.
