# A Redis transaction was blocked after it had run

Found by an independent tester (a model), with generated commands in [the last check of the new stores](../last-check-of-new-stores.md).

**Problem.** A denial must fail all of a transaction. In two cases the script ran it and its reply was then blocked, so an item that it had popped was lost. Both need a key of an unexpected type.

| Command in the transaction | Judged before it ran | Checked in its reply |
| --- | --- | --- |
| `MGET` of a collection, which gives nil | The key's label | That of all removals |
| `SUNIONSTORE` or its like, failing with `WRONGTYPE` | Its inputs' labels | That of all writes, on behalf of its target |

**Fix.** Once the script has given a key's state, the reply takes that key's label. A target that is replaced never causes `WRONGTYPE`, so it adds none.

**Test.** `KeyLabelsTest.aTransactionThatMeetsAnotherTypeIsNotBlockedAfterItsPop`.
