# two-copies-and-a-laggard, folders-copied-in-place, restore-unnames-known-categories

**Found by** an independent tester (a model), on the fixes for [K58](K58.md) and for names in the audit.

**two-copies-and-a-laggard.** One root missed a tightening, and the other two were put back from copies. They served the old policy. `ColdStart` let one original, however stale, make
witnesses of all the copies. It now counts only originals. The cost: moving two roots of three at once suspends them. Test: `ColdStartTest.aCopiedDiskVouchesForNothing`.

**folders-copied-in-place** is what is left of K58. `cp -a` over a folder keeps the mark's inode, and ext4 gives `tar` the same number again. The manual's warning had been taken out, and is back.
The finder proposed the file's birth time. JDK 17 gives the time of modification for that and later ones the real one, so a new JDK would suspend the roots.

**restore-unnames-known-categories.** After a restore, a record with one lost category shows all its ids as numbers. Its one fingerprint cannot say which ids kept their names,
and a number is better than a wrong name. The manual described it wrongly, and is corrected.
