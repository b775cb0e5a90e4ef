# An open transaction read the survivors of a secret delete as public

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** Ads ran a lookup ten times in one transaction. Another service deleted all who are not Quakers, by a
subquery. The next lookup gave a survivor with no label.

**Cause.** A guard keeps a copy of each table's floor, and learns of a rise because `pmesh.at` is replaced, which discards
prepared plans. But a backend takes in such news only when it begins a transaction or takes a new lock.

**Fix.** Every keyed statement reads the floor beside its rows' labels: the probe, the `RETURNING` list of a write of one
key, and the last query of a read of permitted rows. The floor is committed before the delete, so a snapshot that shows one
shows the other. Checking the stamp by a statement that takes a new lock would have been cheaper, but the delete can commit
between that check and the read.

The two short paths for reads, which carried labels in the result's own rows, are gone. All keyed reads now use the probe.
Other changes of the stamp lock the table, lower a label, or replace a view. An open transaction that misses the last goes on
with the old definition and its labels.

**Cost.** A lookup in `pmesh.tables` for each keyed input, and a second pass over the keys for reads that had a short path.
The number of round trips is the same. Not measured.

**Test.** `LateLabelsTest.openTransactionMeetsTheFloorOfASecretDelete`. It forces generic plans, as a statement that is
planned anew notices the stamp.

**Since then.** A rise of a floor first sets a bit that every statement sees, so [lookups and full ranges](../one-statement.md) carry their own labels again.
