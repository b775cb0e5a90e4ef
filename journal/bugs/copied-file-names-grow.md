# copied-file-names-grow

**Found by** an independent tester (a model).

**How it showed.** The heap grew by 3.7 MB for each 25,000 copies of a labelled file, though each was deleted.

**Cause.** Only a write counted towards the sweep of names whose files are gone.

**Fix.** Every new name goes through `Contents.register`, which sweeps. A name is recorded before its file is there, so a sweep spares those that came since the last one.

**Test.** The finder's script. The suite has none.
