# admission-refuses-slow-calls

**How it showed.** `Admission` refused most calls of a method that always takes over 45% of its deadline, on a server at half its capacity. After one surge, 30% was enough.

**Cause.** It gave as many places as keep a call at a fixed part of its deadline. No number of places does that for such a method, so they fell to the least, for good.

**Fix.** Each method learns how long it takes with no crowd, from calls that are among fewer than 32, and from any quicker one. The aim is never under that.

**Tried.** In `OverloadTest`'s simulation, with a deadline of 1 s: the share of the capacity that completes at three times the capacity. Means of ten seeds, with the worst in brackets.

| A call needs, ms | 20 | 300 | 460 | 600 | 850 |
| --- | --- | --- | --- | --- | --- |
| Before | 99% | 46% | 21% | 9% (8) | 4% |
| The learnt aim alone | 99% | 98% | 95% (94) | 83% (82) | 21% |
| That, with a memory of two calls' time, and places that grow by a quarter a round while answers are quick | 99% | 98% | 89% (67) | 76% (58) | 47% (30) |
| With a memory of one call's time, and places that double | 99% | 93% | 91% (90) | 87% | 51% (49) |
| With a memory of two, and places that double: chosen | 99% | 94% | 92% | 87% (64) | 76% (75) |

**Wrong guesses.** Quicker growth alone gave 24% at 850 ms, and a longer calm before the limit ends gave nothing. The rate of answers was forgotten before the next ones could come.
With a sixteenth of each call learnt, and not an eighth, a method that went from 20 to 850 ms stayed limited.

**On real processes.** `pmesh bench workloads/overload.json --rate 300`, old and new at once, on six cores each of a busy machine. Of 17,943 requests in the surge, 2,857 and 9,543 completed before,
and 5,932 and 14,501 now, none late. At `--rate 1000`, where the quiet phases were overloaded too, it was 2,837 before and 3,011 now in the surge, but 7,845 and 7,099 after it.

**Left.** At 95% of its deadline a method completes 15% of the capacity in a surge, and is limited for up to 3 s after it. Free places fill at once, so its calls arrive in bunches, and it has no time for the queue that a bunch makes.

Spacing the admissions was tried, at a multiple of the rate that the places allow, with a burst. None helped much without harming quicker methods, so none was kept. Means of ten seeds, with the worst in brackets:

| A call needs, ms | 600 | 850 | 900 | 950 |
| --- | --- | --- | --- | --- |
| No spacing | 87% (64) | 77% (76) | 50% (48) | 15% (14) |
| 1.25 times the rate, bursts of 32 | 44% (43) | 25% (22) | 24% (21) | 51% (25) |
| Twice, 32 | 87% (64) | 74% (27) | 58% (56) | 31% (15) |
| Three times, 32 | 87% (64) | 77% (76) | 51% (51) | 26% (25) |

**Tests.** `OverloadTest.aMethodThatIsAlwaysSlowIsRefusedOnlyInAnOverload` and `aMethodThatTurnsSlowForGoodIsNotRefused`. `soIsOneThatNeedsNearlyAllOfItsDeadline` is expected to fail.
