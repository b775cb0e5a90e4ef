# locked-write-holds-fence

**Found by** the authors of the guard, and listed as a limit.

**How it showed.** A write of one key waited for a lock on its table, and a tightening waited for the write.

**Cause.** It is in flight from its start, and sets its `lock_timeout` only once it has the table.

**Fix.** Past its deadline of a second it can only fail. So if it becomes forbidden and still waits for a lock then, it leaves the fence. It later fails that deadline, and is checked anew.

**Cost.** The fence still waits a second. Behind a pooler the guard cannot see the wait. But each transaction there begins with settings, so a lock timeout goes with those, and the write then runs as a transaction.

**Test.** `WaitingWritesTest.aWriteThatWaitsForItsTableHoldsUpNoTightening`, and the same in `PoolerTest`.
