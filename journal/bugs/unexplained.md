# Failures that were never explained, and checks that are not finished

None of these has a test, since nobody can make it happen. The README lists the failures.

| Entry | What | State |
| --- | --- | --- |
| K48 | Mass starts collapsed on handshakes under load | Later starts passed. TLS sessions are [no longer resumed](resumed-sessions.md), which makes each reconnection dearer; a mass start was not run again. |
| K73 | No lease from a root's restore to the end of one run | It did not show in three shortened replays. [A root whose log had failed](root-log-stays-failed.md) and [four of five stuck](four-of-five-stuck.md) would look the same, but nothing ties either to it. |
| K75 | Failed requests at kills of control nodes under peak load | Needs a fleet of machines. Not tried. |
| K76, K69 | No set of hurried programs was clean, and each had allowed flows that failed | Their leaks are the README's K8 to K18. No third set was written. `OpenBugsTest.anAllowedEventForAnAppenderThatQueues` shows one allowed flow that fails. |
| K77 | The two-world test has no races, and misses 4 of 31 mutants | The races that testers found have tests of their own. The generator is unchanged. |
| K78 | The promise check leaves out several kinds of request and fault | It now holds SQL answers against the stored rows, and can crash all stores at once. Its page lists what it still cannot see. One run of `--faults crashes` (seed 31, 130 s, at a load of 50 from other work) had 599 true outcomes and no leak or loss, but 16 stalls over their bound, the worst 40.6 s. It has not been run on a quiet machine. No fix was taken out to see the new rule find it. |
| K79 | Three bugs of a later check | Mended by 3a39c74. The [promise check](../promise-check.md) lists them. PostgreSQL 18's 23001 still has no test, as the tests run on 15. |
| K81, K82, K83 | Tests that judge by the wall clock, or were eased after a failure | Unchanged, and not yet checked by anybody who did not write them. |

For K73 and K75, `RootFaultsTest` (old and empty disks) and `FenceFaultsTest` (each node killed under traffic, with no refusal excused) were run once more, on 32 cores at a load
of about 55. Neither showed. That is a few enforcers and no peak load, so it rules out little. Nothing was run for K48.
