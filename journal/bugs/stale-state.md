# A new owner missed its former owner's last committed write

**Found by.** Two independent testers (models), with scripts on real clusters. It is also listed as
`transactional-state-loses-counts`.

**How it showed.** With `transactions`, an owner was paused in the middle of a commit. Two committed outputs then had the same
count.

**Cause.** The offsets had been accepted, so the group no longer fenced the transaction, but the changelog's record was still in
the client. The new owner opened its state at once, and waited for the transaction only when it fetched its offsets.

**Fix.** `assigned` is called only when the partitions' offsets are stable, and they are paused until then. State records are also
stored before the offsets are sent. Either would do for this case; the first also covers a listener that reads the outputs.

**Cost.** One request at each assignment, and one more round trip in a transaction that writes state.

**Test.** `StateOwnerTest.aNewOwnerOpensItsStateOnlyWhenTheFormerOnesTransactionHasEnded`, on both group protocols.
