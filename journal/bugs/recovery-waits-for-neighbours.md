# A crashed database waited for other programs' writes

**Found by** the promise check: [a stall of 21 s](stalls-under-many-faults.md#one-cause-a-neighbours-writes), of which one copy spent 8 in `syncfs`.

**Cause.** After a crash, PostgreSQL first puts its files on disk, as it may replay log that was written and never synced. It has two methods. One syncs the whole file system.
The other syncs each file in turn, which took 14 s at 25,000 tables. Copies and restores ended in `sync -f` too.

| Option | Why not, or why |
| --- | --- |
| Choose the method by the number of files | Each file costs a flush of the disk's cache, so a thousand are slow on a busy disk too |
| Start with `fsync` off, and turn it on | Nothing makes that happen before the replay begins |
| Make `syncfs` fail, by a preloaded library or a folder that cannot be opened | One needs a compiler. The other stays behind after a power cut. |
| **Sync the files ourselves, 64 at once, and note that in `pg_control`** | Syncs that wait together share a flush, and touch nobody else's files |

The note is the state "shut down in recovery". PostgreSQL writes the same when a standby is stopped just after that step. From it, the next start recovers in full, and skips only the step.
`Recovery` writes it only if it knows the file's version and checksum, and no process works in the folder. Otherwise the server uses `syncfs` as before.

**Test.** `PostgresNodeTest.aCrashedServerRecoversInFullAndSyncsNoOtherProgramsFiles`.
