# base-backup-reopens-table

**Found by** an independent tester (a model).

**How it showed.** A base backup from when `notes` was open was put back after that table had been closed. Guards wrote a faith there, and a login with no guard read it.

**Cause.** Only a dump closed restored tables. And the restore raised the table's high-water label to the roots', so the faith was no new label, which a guard would have refused.

**Fix.** Whoever finds that a database may have gone back closes, in the same transaction, each open table that the roots know as closed. So it does one under `subjects` if anybody has been erased.

**Not taken.** Closing every open table, as after a dump. Some failovers count as a possible loss too, and would turn all old clients away.

**Cost.** That takeover asks the roots once for each open table, and waits for the locks of those that it closes. They open again only by `sql enrol`.

**Left.** Until a guard or a vouch comes, old clients read what the backup has. Nothing else runs in a restored server.

**Test.** `ReopenedTablesTest`.
