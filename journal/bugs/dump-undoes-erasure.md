# dump-undoes-erasure

**Found by** an independent tester (a model).

**How it showed.** After `pg_dump`, `pmesh consent erase 5`, `pg_restore` and `pmesh sql enrol`, a carrier read member 5's rows again. Ads did not. Neither `enrol` nor `vouch` told of it.

**Cause.** Only a vouch repeats erasures, and a restored dump needs none.

**Fix.** Each table records in which copy of the database it was last free of erased rows. A dump keeps that record and makes another copy. Rows that come back with their labels, and a rollback that a guard finds, void it too.
If anybody has been erased, guards refuse such a table under `subjects` until an admin repeats the erasures. If nobody has, the first guard renews the record, so that a later first erasure closes nothing.

**A wrong guess.** Repeating the erasures in `pmesh sql enrol` left out operators, Java, and services that were running.

**What that left.** Rows with no label, as from a dump made before enrolment, passed for new ones.

**The second fix.** Every row that comes past the guard counts as a return, unless the database can tell that it is not: by an insert or `COPY`, in a table that is enrolled with rows, in an attached partition, or while the triggers were missing.
To void the record for each would close an open table at its clients' first insert. So an erasure leaves the erased keys in `pmesh.erased`, and the trigger looks each row up there.
A return is a row in `pmesh.arrivals`, since an update of the table's record would make those clients wait for each other. An erasure waits for their open inserts.

**The price.** The list hears of a grant only at the next `erase --again`. Until then, a row of hers that comes past the guard closes its table to guards.

The lookup made unguarded inserts slower still, so a statement's first row now settles the matter for its others, unless somebody was erased or a column follows the label's.
A statement of one row pays for both. Three runs each in `psql`, alternating with the earlier code, on a busy machine:

| Into an open table | Not enrolled | Before | With the lookup | And the shortcut |
| --- | --- | --- | --- | --- |
| 50,000 rows in one statement | 65 to 108 ms | 1,276 to 2,574 | 2,085 to 3,829 | 288 to 447 |
| 5,000 statements of one row | 17 to 27 ms | 209 to 446 | 352 to 545 | 403 to 640 |

**What no fix can reach.** A client with no guard reads what is in an open table. A restored database knows nothing of later erasures, and such a client never asks the control plane.
And a transaction above `READ COMMITTED` whose snapshot is older than an erasure, and whose first insert is later, does not see her key. It is like a write of hers that a service sends late.

**Test.** `WithdrawnMembersTest.rowsWithNoLabelCloseTheirTableOnlyIfTheyBringHerBack`, `RestoredTablesTest.erasedMembersStayOutOfReachUntilTheyAreErasedAgain`, `RollbackRecoveryTest.baseBackupIsRefusedUntilErasuresAreRepeated` and `ConsentCommandsTest`.

## Open tables

A whole dump now brings no table back open. The schema has a materialized view, which a restore refreshes last of all, and that closes them. One under `subjects` opens again only after its erasures are repeated. So a dump undoes no tightening either.
Old clients are turned away from the restore until `sql enrol`. The test is `OldClientsTest.aDumpBringsNoTableBackOpenBeforeItsErasuresAreRepeated`.

A copy of the files is [closed by the first guard or vouch](base-backup-reopens-table.md) that meets it.

**Still open** are one table's dump, a copy of the files until then, and the time that a restore takes. One table's dump has nothing that runs after its own row security is back. A tripwire in a policy would run before or after that by the order of names, and could record it wrongly.
A copy of the files runs nothing. To keep every table under `subjects` closed would end all three, and also any erasure during an adoption. `OpenAdoptionBugsTest` shows the first.
