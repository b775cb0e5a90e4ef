# listed-keys-label-whole-table

**Found by** an independent tester (a model).

**How it showed.** After an insert of two literal rows with `ON CONFLICT DO NOTHING` into a table with one secret row, every later row had the secret's label.

**Cause.** The candidates were kept as one list for each key column. Several values in a later column, or a parameter of another type, widened them to a first value or the table.

**Fix.** The lists of `VALUES` are paired into rows again. They are cast as they are stored, so a parameter's type does not matter.

**What is left.** If the statement also reads another table, the keys are widened as before.

**Cost.** A tombstone for each given key that stays free.

**Test.** `FreeKeysTest.rowsOfValuesLabelOnlyTheirOwnKeys`, which failed without the fix. `OpenFaultsTest.listedKeysLabelNoOthersThoughTheirInsertReadsAnotherTable` is expected to fail.
