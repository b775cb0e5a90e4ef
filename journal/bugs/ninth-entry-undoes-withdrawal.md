# ninth-entry-undoes-withdrawal

**Found by** an independent tester (a model).

**How it showed.** A request read nine members' cache entries, and sent ads the entry of one who had withdrawn before.

**Cause.** The ninth member dropped all names, and left only the screening from when the entries were cached.

**Fix.** A first fix ended such a batch at anybody's choice. That also blocked nine members who all consented, for good. Now a process keeps their names: see [named members](../many-members.md).

**Cost.** 8 bytes a name, and one pass over them in each edition.

**Test.** `ManyMembersTest`, `EntriesOfABatchTest.entriesOfOneMemberEachGoOnTogetherUntilOneOfThemWithdraws`, and `TransferContract.dataOfManyMembersIsStoppedByTheirOwnWithdrawalsAlone` for every adapter.
