# redis-transactions

**Found by** an independent tester (a model).

| Rank | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 1 | A public `MULTI; SETEX k 0 x; APPEND k s; EXEC` made a faith public | The `SETEX` counted as a replacement, though it failed and the rest ran | The script notes which replacements worked, and fails a change that rests on another |
| 1 | After `MSETNX a x b x`, an `APPEND b` dropped the label of `a` | Only moves counted as commands that cross keys | So does `MSETNX` |
| 1 | `MULTI; LPOP jobs; DEL secret; EXEC` was blocked after the pop, and the job was lost | A delete's count was checked only in the reply | It is checked before the script runs, which costs such a transaction a second round trip |
| 1 | `MULTI; LPOP jobs; LLEN jobs; EXEC` lost the last job in the same way | The absence that the pop had caused took the label of all removals | The script gives such a key a state that tells nothing |
| 1 | `PEXPIREAT` with the largest time failed after it had changed a collection, and before its label rose | Lua wrote the time with an exponent | The note of such a key does not expire |

To judge the arguments of `SET` in the client would not do, as a full memory or an ACL can fail it too.

**A wrong first try.** The look before a watched transaction still took a deleted key unseen, so the transaction always aborted. `SameAnswersTest` showed that.

**Tests.** In `KeyLabelsTest`, from `aReplacementThatFailsInATransactionLowersNoLabel` to `aTransactionWhoseCountIsBlockedPopsNothing`.
