# Failures that were never explained, and checks that are not finished

None of these has a test, since nobody can make it happen. The README lists the failures.

| Entry | What | State |
| --- | --- | --- |
| K48 | Mass starts collapsed on handshakes under load | Later starts passed. TLS sessions are [no longer resumed](resumed-sessions.md), which makes each reconnection dearer; a mass start was not run again. |
| K73 | No lease from a root's restore to the end of one run | It did not show in three shortened replays. [A root whose log had failed](root-log-stays-failed.md) and [four of five stuck](four-of-five-stuck.md) would look the same, but nothing ties either to it. |
| K75 | Failed requests at kills of control nodes under peak load | Needs a fleet of machines. Not tried. |
| K76, K69 | No set of hurried programs was clean, and each had allowed flows that failed | Their leaks are the README's K8 to K18. Later sets were not clean either: one of about a hundred cases had ten leaks or losses. `OpenBugsTest.anAllowedEventForAnAppenderThatQueues` shows one allowed flow that fails. |
| K77 | The two-world test has no races, and misses 4 of 31 mutants | The races that testers found have tests of their own. The generator is unchanged. |
| K78 | The promise check leaves out several kinds of request and fault | It now holds SQL answers against the stored rows, and can crash all stores at once. Its page lists what it still cannot see. One run of `--faults crashes` (seed 31, 130 s, at a load of 50 from other work) had 599 true outcomes and no leak or loss, but 16 stalls over their bound, the worst 40.6 s. The same seed had no violation at 5b97ed11, at a load that rose from 26 to 117. No fix had been aimed at those stalls, so they are not explained. No fix was taken out to see the new rule find it. |
| K79 | Three bugs of a later check | Mended by 3a39c74. The [promise check](../promise-check.md) lists them. PostgreSQL 18's 23001 still has no test, as the tests run on 15. |
| K81, K82 | Tests that judge by the wall clock, or were eased after a failure | Unchanged, and not yet checked by anybody who did not write them. |

For K73 and K75, `RootFaultsTest` (old and empty disks) and `FenceFaultsTest` (each node killed under traffic, with no refusal excused) were run once more, on 32 cores at a load
of about 55. Neither showed. That is a few enforcers and no peak load, so it rules out little. Nothing was run for K48.

`workloads/faults.json` then failed once in a way that looks like K73, at 5b97ed11 and a load of about 130 from other checks: no lease was given from a root's restore on.
The workload wipes one root 21 s before it gives another an old disk, and a start took about 40 s at that load. So two of three roots probably had bad disks at once,
when the third cannot know that it has every commit and must wait for an operator. That is a guess, since the nodes' logs were gone. The same workload passed twice at c5545b2b, at loads of 13 and of about 100.

## K83: tests that were eased

A reviewer (a model) who wrote none of these changes read them in the history.

| Test | Verdict |
| --- | --- |
| The random twin test, with new tables every 150 steps | Weaker, as histories got shorter. 3999fff replaced the test with `TwoWorldsTest`, whose limits are K77. |
| `RandomHistoriesTest`, which missed a set-returning function | Replaced by the same commit. Its successor [found that planted fault](../two-worlds.md) in a long run, and `KeyRangeTest` and `AgainstPostgresTest` have cases for it. |
| `BatchTest`, with 150 rounds for 300 | Weaker, and 701d4a6 gives no reason. It has its 300 rounds and its floor of 30 again. |
| `AgainstPostgresTest`, with 177 ranges | As strict. The floor of 200 was never lowered: 91e1634 made sums rarer in the generator, since they no longer narrow, and added two forms of constant. |
| `StoreCommandsTest`, which waits for ACLs | As strict in what it asserts, as only the sends that set it up are retried. It would no longer notice that `kafka adopt` returns before a broker has the writer's ACL, which costs a refusal and no leak. |
