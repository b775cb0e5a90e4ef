# Half of the documented number of parameters already failed

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** `id IN (?, ...)` with 32,767 keys gave 22023, and so did an insert of 22,000 rows. The second is also
many-parameters in small-differences.

**Cause.** The driver's limit is for a whole text. The probe names each key twice, and the guard adds a parameter for the
label to each inserted row.

**Fix.** The probe goes apart if the two do not fit together, and a statement whose probe alone would not fit is run without
its key range. A write that has no room for the label takes it from a setting of its transaction. Referring to one parameter
by number would have failed at exactly 65,535.

**Cost.** With over 32,767 keys, a statement has its table's high-water label.

**Test.** `BulkTest.everyParameterIsTheCallers`.
