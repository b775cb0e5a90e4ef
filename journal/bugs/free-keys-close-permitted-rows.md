# free-keys-close-permitted-rows

**Found by** an independent tester (a model).

**How it showed.** After an `INSERT ... SELECT` that labelled all free keys, (a) any public insert blocked the table's reads of permitted rows, and (b) an old row
whose key was set to itself took the label.

**Cause.** (a) The new row takes the label as a rise, which reads as a public row that a secret hid. (b) Each write that assigned a key column took in the tombstones of free keys.

**Fix** of (b). They are left out if `SET` plainly keeps the key, or if the row still has the one key that the update asked for.

**Fix** of (a). If the zone was public before the insert, the key is hidden whichever way the secret went. Its tombstone is filed under a number that says so, and
a later row is born with that label. If the zone had a label, it may have chosen to run the insert by that, so the block is needed and stays. It also stays for a key that the insert listed.

**Cost.** A new function, so a database of an earlier build needs `pmesh sql enrol` again.

**Test.** `FreeKeysTest.rowWhoseKeyIsSetToItselfKeepsItsLabel`, which failed without the fix, and the former expected failure `permittedRowsStayOpenAfterALaterInsert`.
`rowThatIsHiddenBecauseASecretRanTheInsertClosesPermittedRows` holds the block that stays.
