# What control nodes cost, and the first tightening

**The problem.** Control nodes added 88 µs to a request at 6,000 a second, and the first tightening was several times slower than the others. **Nothing here showed a gain.**

## Where the CPU goes

One profile of three nodes, two minutes after their start, under the evening peak folded to ten services at 3,000 requests a second, on an overloaded machine:

| | Share |
| --- | --- |
| Compilers | 41% |
| The audit's writing thread | 17%, a sixth of it in `fdatasync` |
| gRPC's network threads | 11% |
| Calls | 4% |
| Leases | 3% |
| Raft, repair, the collector and unnamed threads | 24% |

| Tried | Result |
| --- | --- |
| The quick compiler alone | It wins only at first. Six nodes with 30 enforcers and 200 blocks a second took 606, 609, 597 and 549 ms of CPU a second in minutes 1, 2, 3 and 7, against 1,058, 572, 525 and 452. One run of each, side by side. Not taken. |
| Reporting counts that only repeat less often | A wrong guess: I took them to go every second, and they go every five. Dropped unmeasured. |
| No follow-up entry in Raft after a tick or a write to the registry | By count, four entries a second fewer with three brokers. Kept, and not timed. |

## Tightenings

`FenceBenchmark --enforcers 1800 --tables 25000 --blocks 1000 --lease-ms 4000 --reserve-ms 90000 --changes 100 --quiet-seconds 2 --no-faults`, on a quiet machine of 32 cores that also runs all enforcers. Three runs each in turn, in ms:

| | Before | A fuller rehearsal, and compressed requests |
| --- | --- | --- |
| Median | 223, 189, 201 | 200, 212, 212 |
| p99 | 285, 257, 268 | 272, 268, 280 |
| The commit alone, median | 135, 118, 127 | 126, 144, 136 |
| The first, just after the enforcers' start | 841, 1,108, 798 | 931, 764, 959 |
| Its commit | 456, 692, 334 | 373, 334, 430 |

**The goal of 250 ms is missed.** The commit is the larger part. A root's own steps in it take about 25 ms of CPU for Tidewell's text, so the rest is unexplained, and is where to look next.

- **The rehearsal** now covers all of those steps, which take 130 ms cold. It stays, though its gain is within the noise above. On a tenth of the fleet the first commit went from 278 to 198 ms, in one run each with many other changes.
- **Compressing the 3 MB of text** is the commit "Send a policy to the roots compressed". The tenth's median commit was 92 ms without it and 96 with it, so it is removed.
