# new-plane-forgets-peers

**Found by** a reader of the code (a model).

**How it showed.** A cache was sent a faith. The roots were lost with no backup and founded anew, and the cache gave the faith back as public. After a restore, so did a peer whose only record was in a cell that returned after the resume.

**Cause.** Only a resume raised the peers' marks, and only by the cells that answered then.

**Fix.** The first policy of roots with no proof of a first use counts its peers as holding all that they may, unless the admin says `--first`. A late cell's counts raise the marks before leases go on.

**Not taken.** Acting only if a warden's disk tells of an earlier control plane. Roots and wardens mostly share their disks, so that misses the usual loss.

**Left.** A peer that the lost roots listed, and the new ones list only in a later version or more tightly. Give it a source.

**Cost.** A first start by hand needs the flag, or else a later rise of `emptied`. A late cell can bring back a label that was emptied since the first resume.

**Test.** `FormerPlanesTest`, and `LostSpanTest.aPeerKeepsWhatOnlyALostVersionLetItHave` with a late cell.
