# replaced-file-unlabels-name

**Found by** an independent tester (a model). A second `Files.copy` with `REPLACE_EXISTING` left a labelled name public, and a listing took it to ads.

**Cause.** The file keeps its name's label, and the copy made a new file.

**Fix.** A copy, move or rename over a name carries that name's label to the new file. It does not add the zone's: the name was there before, as with a write to an existing file.

**Cost.** About five system calls for each replacement. **Test.** `NamesTest.aNameKeepsItsLabelWhenItsFileIsReplaced`.
