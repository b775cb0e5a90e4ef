# What was taken out to leave only fixes

**The problem.** Independent testers (models) found some 150 bugs in 135fd41f, so the next release was to mend and do nothing else. Work that mixed fixes with features and tuning already existed.
Its single commits were lost, and it is one commit, 0ec81624. Commits that older entries name between 135fd41f and that one, such as 0abfaf50 and 7e65d408, were its steps.

| Option | Outcome |
| --- | --- |
| Drop it, and redo its fixes | Not taken: six leaks and a loss of commits would have come back. |
| Keep all | Not taken: each feature is more to break, and one brought a format. |
| Keep it, and take out each feature in a commit of its own | Chosen. Reverting such a commit brings the feature back. |

| Commit | Takes out |
| --- | --- |
| f12a4459 | `database_hosts`, and format 2 of `cluster.json`, which no release wrote |
| 213a6871 | The systemd unit and the Kubernetes manifests |
| fd6c9871 | [Pipelined reads that go together](pipelined-sql.md#reads-that-go-together) |
| 8d4a3773 | Tuning of the sidecar's memory, the compiler and futures' marks |
| 4847f75b | [Tuning of arrays' stamps and the table of cells](agent-cost.md#the-third-round) |

`route:unzoned` and sources by a request's path went too, once [each](bugs/unzoned-unlabels-rabbit.md) had [leaked](bugs/hidden-method-skips-route-source.md).

**What it cost.** The run that held 120,000 requests a second had the first and the third, so that figure is not this code's.

**A wrong guess** was that its fixes were safe because they had passed the tests. Three independent testers (models) were aimed at it for 45 minutes, and found 27 bugs, most of them in that work.

## What the fixes cost

[The main job](../docs/performance.md#the-main-benchmark) ran at 135fd41f and f3537a03 in turn, three times each. The host withheld 7% of the cores in the second run of the new code.

| Runs 1; 2; 3 | 135fd41f | f3537a03 |
| --- | --- | --- |
| Tax | 1.40; 1.39; 1.40 | 1.46; 2.79; 1.53 |
| Guarded p99, ms | 64; 56; 56 | 55; 124; 57 |
| The baseline's | 46; 41; 40 | 38; 45; 37 |
| Guarded CPU a request, µs | 3,361; 3,213; 3,178 | 3,348; 3,410; 3,357 |
| CPU ratio | 1.35; 1.37; 1.37 | 1.39; 1.29; 1.44 |
| Violations; needless blocks | 0; 0 | 0; 0 |

So a request takes about 4% more CPU, by the medians. The tax is worse in every run, in the two quiet ones because the baseline was faster. No single fix was timed, and this job uses no consent.

After the second group of fixes, 135fd41f and 9eee8b5f ran in turn in the same way. The host withheld at most 0.1% of the cores.

| Runs 1; 2; 3 | 135fd41f | 9eee8b5f |
| --- | --- | --- |
| Tax | 1.45; 1.43; 1.46 | 1.46; 1.49; 1.62 |
| Guarded p99, ms | 64; 61; 58 | 59; 58; 62 |
| The baseline's | 44; 42; 40 | 41; 39; 38 |
| Guarded p50, ms | 22.3; 21.9; 20.9 | 20.4; 19.8; 20.3 |
| Guarded CPU a request, µs | 3,338; 3,344; 3,235 | 3,518; 3,438; 3,505 |
| CPU ratio | 1.36; 1.37; 1.38 | 1.40; 1.40; 1.42 |
| Violations; needless blocks | 0; 0 | 0; 0 |

All the fixes together take about 5% more CPU, by the medians. The tax is worse in every run, though within each run's error.

After the third group, 135fd41f and 8681e78c ran in turn. My filter cut each report's totals off, so this has only each turn's p99, and no verdict. The second turn has a tightening. In the new code's last run the host withheld 4.6% of the cores, and one turn failed over 1% of its requests.

| Guarded p99 of five turns, ms | 135fd41f | 8681e78c |
| --- | --- | --- |
| Run 1 | 62, 93, 59, 60, 68 | 56, 85, 53, 59, 62 |
| Run 2 | 58, 81, 57, 59, 59 | 53, 104, 52, 56, 54 |
| Run 3 | 59, 69, 56, 58, 53 | 55, 99, 54, unbounded, 64 |

A second comparison of those two commits kept the totals, but the host withheld 8 to 38% of the cores, so it shows nothing either. No run had a violation or a needless block.

| Runs 1; 2; 3 | 135fd41f | 8681e78c |
| --- | --- | --- |
| Tax | None; 3.22; 2.10 | None; 2.82; 5.38 |
| Guarded CPU a request, µs | 2,541; 3,269; 3,326 | 2,984; 3,280; 3,281 |

After the last group, 135fd41f and c9364ab4 ran in turn. The host withheld 2.4%, 1.8% and none of the cores in the new code's guarded turns, and at most 0.3% in the old code's.

| Runs 1; 2; 3 | 135fd41f | c9364ab4 |
| --- | --- | --- |
| Tax | 1.51; 1.52; 1.41 | 2.46; 2.05; 1.60 |
| Guarded p99, ms | 72; 67; 57 | 113; 90; 59 |
| That of the turn with a tightening | 90; 103; 74 | 188; 136; 110 |
| The baseline's p99 | 47; 44; 41 | 46; 44; 37 |
| Guarded p50, ms | 24.0; 23.1; 20.6 | 27.7; 25.1; 19.6 |
| Guarded CPU a request, µs | 3,454; 3,454; 3,222 | 3,604; 3,698; 3,382 |
| CPU ratio | 1.35; 1.37; 1.37 | 1.29; 1.36; 1.44 |
| Violations; needless blocks | 0; 0 | 0; 0 |

All the fixes together take 4 to 7% more CPU a request. **The tax is worse in every run.** The host confounds the first two pairs. In the quiet pair only the turn with a tightening is slower, as it tended to be after the third group. Which fix costs that was not traced.
