# free-keys-close-permitted-rows

**Found by** an independent tester (a model).

**How it showed.** After an `INSERT ... SELECT` that labelled all free keys, (a) any public insert blocked the table's reads of permitted rows, and (b) an old row
whose key was set to itself took the label.

**Cause.** (a) The new row takes the label as a rise, which reads as a public row that a secret hid. (b) Each write that assigned a key column took in the tombstones of free keys.

**Fix** of (b). They are left out if `SET` plainly keeps the key, or if the row still has the one key that the update asked for.

**What failed.** A first fix of (a) let a later row be born with the label if the inserting zone had been public, since the key then seemed hidden whichever way the secret went.
That [leaked](free-keys-hide-public-rows.md), and was taken out.

**Fix** of (a). The part of the label that the policy's sources alone give has a tombstone in a slot of its own, if the inserting zone held nothing beyond the table's source. Later rows are born with that part.
The rest is still a rise, and blocks, since a secret may have decided it.

**Test.** `FreeKeysTest.rowWhoseKeyIsSetToItselfKeepsItsLabel` and `permittedRowsStayOpenAfterALaterInsert` failed without their fixes. `butNotIfASecretMayHaveHadTheFreeKeysLabelled` holds the other side.
`OpenFaultsTest.permittedRowsStayOpenAfterACopyOfRowsWithLabelsOfTheirOwn` is expected to fail.
