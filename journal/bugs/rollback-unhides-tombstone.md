# rollback-unhides-tombstone

**Found by** the two-world test, as `UNEVEN_BLOCK` in seeds 720040 and 720072.

**How it showed.** A row that ads could not see was deleted. A transaction inserted its key and rolled back under a secret. Ads' reads of the table's permitted rows were then blocked.

**Cause.** A tombstone tells who could see its row. The rollback filed its row under the zone's label alone, and two histories that differ merge to "everybody".
The fault was old. Those seeds had no rollbacks under a secret until [writes raised their zones](write-does-not-raise.md).

**Fix.** A row that never came to be leaves the history as it is, since it would have taken in the tombstone. That does not hold if a correction has lowered the tombstone.

**Test.** `PermittedRowsTest.secretRollbackAtTheKeyOfAHiddenRowBlocksNothing`.
