# operator-inserts-much-slower

**Found by** an independent tester (a model), in the fix for [indirect-copy-drops-sources](indirect-copy-drops-sources.md). Open: no fix was tried. That fix stays, since it ended a leak.

**How it shows.** An operator's 3,000 single-row inserts with a foreign key take 9 s, against 2 s before.

**Cause**, read and not profiled. The key's check locks an enrolled table, so each statement looks for columns whose sources it might have copied.

**Test.** None, since it is a matter of speed.
