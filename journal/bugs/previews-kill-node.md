# previews-kill-node

**Found by** an independent tester (a model).

**How it showed.** Three previews of a 15.7 MB policy ended a control node with a 1 GB heap.

**Cause.** The console admitted three requests whatever their size, and a root any number.

**Fix.** `PreviewRoom` gives the console and the root a third of the heap each, at 48 bytes a character. Texts of 7M characters with the shortest
possible entries ran out of 150 MB and fitted in 330 MB. What can never fit gets 413, and what does not fit now 429. Two more ways came up in reading:
aliases give a short text a vast diff, and a JSON list of digits a vast tree. Both are bounded now, and large bodies are read one at a time.

**Still open.** Only those shapes were tried. Admins' and owners' own changes [are bounded apart](large-change-kills-root.md).

**Cost.** A node with 1 GB previews at most 7M characters, though one such preview of 16M used to succeed.

**Test.** `EarlierCopiesTest.aRootRefusesToPreviewWhatItsHeapCannotHold`, `ReviewTest.aDiffStopsWhenItOutgrowsItsRoom` and
`JsonApiTest.aBodyOfCountlessValuesIsRefusedBeforeItIsBuilt`.
