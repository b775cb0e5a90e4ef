# A restore hid the cells added since the backup, and revived the retired ones

Also restore-hides-cell and restore-revives-retired-cell. **Found by** independent testers (models). After a restore, `audit export` exited 0
without a running cell's records. If the backup's only cell had been retired since, no block could be recorded.

**Cause.** A warden registered its cell once, at its start. The directory went back with the backup, and nobody noticed.

**Fix.** Cells and steps of retirement are only ever added, so whatever a directory lacks was lost. Each warden's `Registrar` keeps all cells
in a file, and commits what a new directory lacks. So a cell is found again even if its own wardens are down, and queries then say that they
are incomplete. Suspended roots send wardens the directory, so this happens before the resume. The file is named after the lineage, or an
empty start between the loss and the restore would overwrite it.

**Considered.** Registering the own cell whenever its entry differs. While an operator changes `--wardens` one node at a time, the wardens
would undo each other's entries without end. So addresses are sent once for each start and each restore.

**Left.** Until a warden that remembers the cell has reached the restored roots, which takes a fraction of a second if one runs, a query
cannot know of it.

**Cost.** A small file on each warden, a new command, and a new field in the directory.

**Test.** `RestoreTest.cellsThatWereAddedOrRetiredSinceTheBackupAreFoundAgain`.

**Fix, for that time.** While the roots are suspended or await wardens, no answer from the audit is complete, and commands exit so. A resume names the cells that it takes for all.
After it, a cell that no surviving disk near the roots remembers cannot be known until one of its wardens calls. `LostDisksTest.aRestoreDoesNotVouchForCellsThatLackANewerOne` was expected to fail before.
