# A pipelined write skipped consent

**Found by** two independent testers (models). Once a statement was pipelined, a withdrawn member's data went into a table for ads. The record under faults showed it in every run.

**Cause.** `ShortWrite.begin` trusted its caller to have checked the label, and `Gate.tryBeginUpTo` compared only versions. The pipelined client made no such check.

**Fix.** `Gate.tryBeginUpTo` checks the whole label, members included, against the service and the table, after the transfer is registered. No caller can skip that. A write that fails it goes to a guarded connection, which blocks and audits it.
A check in `Trip` alone would have left [the race](short-write-outruns-withdrawal.md).

**Cost.** About one more check for each such write.

**Test.** `ConsentOfWritesTest.writeAfterAWithdrawalIsBlocked` runs a pipe, one statement, a batch and a transaction. The pipe fails without the fix.
One finder's case passes. The other's shows no leak, and fails on [a needless block](caught-block-raises-thread.md).
