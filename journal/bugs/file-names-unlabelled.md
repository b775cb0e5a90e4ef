# file-names-unlabelled

**Found by** an independent tester (a model).

**How it showed.** A public job listed `exports/segment=quaker/`, and sent the path to ads.

**Cause.** A new name was checked, but no label was stored for it.

**Fix.** The file keeps its name's label in an attribute, and its folder does until the file is there. Listings, watchers and `readSymbolicLink` gain it. User-defined attributes have one too. One stamp on the folder was rejected, since it would outlast the files, and one temporary file would label `/tmp` for every process.

**Its cost.** A few more system calls for each new labelled file, and three for each entry that a guarded process lists.

**What is left.** To ask whether one given name exists gains nothing.

**Test.** `NamesTest`.
