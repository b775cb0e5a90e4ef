# `up` started a kept copy as a second primary

Found by an independent tester (a model).

**How it showed.** After a move to three copies, `up` started the first copy with no keeper. It served stale rows and took the mark.

**Cause.** `up` went by `cluster.json` alone.

**Fix.** A folder in which a keeper has run gets its keeper, the shard's other old server stays down, and commands use the three addresses.

**What was wrong on the way.** `up` then read the file `copies` while the keeper was rewriting it, and found it empty. The tester's script showed that, and the test had not. The file is now replaced whole.

**Cost.** The other keepers are the operator's to start.

**Test.** `TwoServersTest.aServerThatWasGivenAKeeperIsNeverStartedWithoutIt`. It failed when `up` went by `cluster.json` alone.
