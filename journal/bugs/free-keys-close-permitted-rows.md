# free-keys-close-permitted-rows

**Found by** an independent tester (a model).

**How it showed.** After an `INSERT ... SELECT` that labelled all free keys, (a) any public insert blocked the table's reads of permitted rows, and (b) an old row
whose key was set to itself took the label.

**Cause.** (a) The new row takes the label as a rise, which reads as a public row that a secret hid. (b) Each write that assigned a key column took in the tombstones of free keys.

**Fix** of (b). They are left out if `SET` plainly keeps the key, or if the row still has the one key that the update asked for.

**What failed.** (a) is open. A fix let a later row be born with the label if the inserting zone had been public, since the key then seemed hidden whichever way the secret went.
That [leaked](free-keys-hide-public-rows.md), and was taken out.
It would be sound for the part of the label that the policy's sources alone give. That needs a new kind of stored tombstone, since the numbers that marked it are in ordinary use since, and was not built.

**Test.** `FreeKeysTest.rowWhoseKeyIsSetToItselfKeepsItsLabel` failed without the fix of (b). `permittedRowsStayOpenAfterALaterInsert` is expected to fail.
