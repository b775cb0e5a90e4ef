# K65, and K32, K64 and K71

**Found by** the two-world test, and the others by the authors of the guard.

**How it showed.** A public row was deleted in public. Its key was then inserted and deleted in secret, and reads of permitted rows were blocked.

**Cause.** A key has one tombstone, which kept the weaker of the two rows' labels and the stronger of the two deletes'.

**Fix.** A tombstone that is wholly public says no more than none, so that of a later transaction replaces it. One with any label is merged as before, so that block remains after a labelled first delete.

**A wrong try.** At first any later tombstone replaced it. `DecisionTest` caught the leak: a public delete that a secret then commits raises its own tombstone.

**Cost.** A second public delete of a key writes its tombstone again.

**Test.** `PermittedRowsTest.secretRowUnderAnOpenlyDeletedKeyIsLeftOut`, which also has a secret delete of a public row block.
`DecisionTest.publicDeleteThatASecretCommitsIsNotHiddenByTheKeysOtherTombstones` guards the fix. `OpenFaultsTest.secretRowUnderAKeyWithALabelledTombstoneIsLeftOut` is expected to fail.

## Given up

Each has its expected failure in `OpenFaultsTest`. None was built.

- **K64.** The count of the second update tells the program of a secret row, and it then chooses to commit. The guard sees the same calls from a program that would have rolled
  back on another count. So the first row must have that label, or this is [K23](K23.md) with no crash.
- **K71** is [mended](../ordinary-sql.md) for a lookup that finds its row. A lookup by a unique value that finds nothing depends on every row that ever had that value, and tombstones are kept for the key alone. A lookup that finds a row
  could go by that row. That is a new kind of narrowing, with a proof of its own, and was left to a release that adds features.
- **K32.** The table's type has the guard's column, so a value of it would show the stored label or a false one. The cast is refused by name.
