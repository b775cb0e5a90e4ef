# async-change-waits-behind-later-one

**Found by** an independent tester (a model).

**How it showed.** In a process with both kinds of call, while a fence took 3.1 s, blocking changes took up to 3.5 s and those that do not block up to 7.2 s.

**Cause.** One thread at a time watched a fence. Between two of the queue's editions a blocking caller took the watch for its own, later one, and held it for a second. So the queue advanced one edition a second, though all were fenced.

**Fix.** A thread whose edition is older than all that are watched watches too, up to four at once. The roots share that rule. Reporting the newest fenced edition in each answer would still have cost up to a second in the client and one in the root.

**Test.** `FenceTurnsTest`.
