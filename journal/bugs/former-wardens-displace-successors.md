# Former wardens could take a cell back after a restore

**Found by** the developers (models), by reading [the fix that lets wardens back](restore-shuts-out-renamed-cell.md). It was shown on the real registrar and ledger, with no processes.

**How it showed.** A cell's three wardens had been replaced before a backup. If one of them ran while the restored roots were suspended, the roots listed the former three again. A resume would then read their old audit, and miss later withdrawals.

**Cause.** Suspended roots believed any warden whose disk had once had the cell, whether before the backup or after it.

**Fix.** A warden makes no such claim if the roots' history goes on past the edition at which it stopped, or if it has seen strangers take over.

**Not taken.** Refusing while the listed wardens answer would favour former ones that an older backup lists. A count of each cell's changes would be exact, and needs a new stored field.

**Left.** Former wardens still win if the roots made no edition between their stop and the backup or the next cold start, or if they were replaced after the backup. Delete a replaced warden's folder.

**Cost.** None.

**Test.** `RegistrarTest`.
