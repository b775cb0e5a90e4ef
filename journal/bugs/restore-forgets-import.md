# restore-forgets-import

**Found by** an independent tester (a model).

**How it showed.** An import was cut short by the loss of the roots. After the restore a member withdrew, the import was run again, and its old grant lifted her withdrawal.

**Cause.** The first run's start was in the registry, and a missing key passed for a first run.

**Fix.** If that key may be outdated, the run lifts no refusal, counts those grants as left out, and says why. As after any whole run, the next one is a new import.

**Cost.** Once the roots have been restored, a file whose grants should lift withdrawals must be imported twice.

**Test.** `RestoredImportTest`.
