# slow-roots-elect-nobody

**Found by** two failures on saturated machines, neither with a log. Restarted roots fenced nothing for 30 s at load 156, and `TrueAnswersInFaultsTest` failed once after 210 s, which is its usual time and one wait of 90 s.

**How it was reproduced.** That class, and a loop that starts its three nodes, fences a policy and restarts them, ran under these conditions.

| Condition | Before | After |
| --- | --- | --- |
| One core, shared with three busy loops | Passed | |
| The JVM stopped for up to 5 s every second or two | Passed | |
| Every `fsync` held for 8 s of each 11 | Passed, with an election at each stall | |
| Every `fsync` held until the next multiple of 1.2 s | **No first policy in 90 s,** twice of twice | Fenced after 71 s, and 47 s after a restart |
| One core, ten steps nicer than a busy loop | **Signing in timed out** after 10 s | |

**Cause.** Raft's timeouts were fixed. A voter answers once its vote is on disk, and a follower once its entries are, and the leader sends no heartbeat meanwhile. When that takes over a second, each candidate gives up
and each leader steps down, for ever. It is worse after a cold start: Ratis keeps the first election's timeout, here 100 to 400 ms, until one has been won. Cold JVMs on a full machine can miss that with no slow disk.

**Fix.** `Tempo` doubles the longest timeout, and the waits for a commit, with each election after the second that no prompt commit has followed, up to eight times. The short timeout serves only for the first try.
An admin's commit that runs out of time gets twice as long at the next root. A second round for a sign-in link waits 45 s.

**Not taken.** Longer fixed timeouts make every frozen leader cost more. Backing off on failed commits would slow the return from a partition; terms do not rise there, because of Raft's pre-vote.

**Found on the way,** by reading. Neither has a test of its own.

- A node that went away in the middle of an answer made the page show the browser's "Failed to fetch".
- A closed warden's threads could still write to its folder.

The test also assumed that all three roots serve once a majority does, and that its first question is answered within 10 s. It now waits for both. Which of all these failed that one run is not known. No wrong answer was seen.

**Test.** `ReplicaTest.rootsWhoseEveryAnswerOutlastsAnElectionStillCommit`.
