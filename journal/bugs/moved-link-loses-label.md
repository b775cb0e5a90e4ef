# moved-link-loses-label

**Found by** an independent tester (a model). A symbolic link that labelled code made was read as public once it had been moved to another folder.

**Cause.** A link takes no attributes, so its folder keeps its label.

**Fix.** A move, copy or hard link of a link gives the new folder that label and the mover's.

**Cost.** One more look at the source of each move. **Test.** `NamesTest.aLinkKeepsItsLabelInAnotherFolder`.
