# What the fixes cost on the main job

`pmesh bench workloads/evening-peak.json --rate 6000 --seconds 30 --warmup 60 --drain 20`, in turn on one idle machine of 32 cores, three runs each.

| | 175101c | bb8b2cb9 |
| --- | --- | --- |
| p50 wait, ms | 136; 125; 61 | 26; 25; 24 |
| p99 wait, ms | 823; over 1% refused; 191 | 92; 93; 74 |
| CPU a request, µs | 4,016; 4,120; 3,971 | 3,824; 3,732; 3,922 |
| Refused, of 120,000 | 1,196; 1,708; 0 | 0; 0; 0 |
| Needless blocks | 0 | 0 |

The later commit also has the speed work of 3a39c74, so this does not show the fixes' own cost. It lacks the third round trip of an auto-commit write, which is not timed.

The same command at 74518fc1 and 4d5ea9ed, three runs each in turn. Both kept every promise, with no needless block. The waits were not recorded.

| | 74518fc1 | 4d5ea9ed |
| --- | --- | --- |
| CPU of a whole run, s | 3,009; 2,889; 2,996 | 2,943; 2,973; 2,982 |
| A whole run, start included, s | 150; 147; 146 | 153; 153; 153 |

At 69318ebf and f28d1e99, likewise. Nothing was refused or needlessly blocked. In the two slow runs the host kept the cores waiting for 70 and 85 s,
against 4 to 15 s in the others. So they may be noise, but that was not shown.

| | 69318ebf | f28d1e99 |
| --- | --- | --- |
| p50 wait, ms | 23; 22; 22 | 23; 30; 32 |
| p99 wait, ms | 80; 69; 67 | 85; 110; 132 |
| CPU a request, µs | 3,775; 3,856; 3,852 | 3,848; 3,704; 3,728 |

## The last comparison with 175101c

The same again, on 32 cores of an AMD EPYC. Neither refused a request or blocked one needlessly. The few fixes after 5b97ed11 are not in it.

| | 175101c | 5b97ed11 |
| --- | --- | --- |
| p50 wait, ms | 94; 67; 58 | 36; 27; 25 |
| p99 wait, ms | 247; 200; 154 | 142; 106; 86 |
| CPU a request, µs | 3,925; 3,903; 3,917 | 3,743; 3,892; 3,789 |
| An event's time to its sink, ms | 134; 115; 110 | 132; 132; 133 |
| A whole run, start included, s | 147; 143; 139 | 155; 154; 154 |
| Cores kept waiting by the host, s | 179; 47; 19 | 73; 7; 31 |

Requests wait less, which is the speed work of 3a39c74 and not the fixes. Events reach their sinks about 20 ms later than in the two quiet runs, and a run takes 11 s longer.

## The fixes after c5545b2b

The same command, twice three runs each in turn. 9e11b222 differs from 739b092e only in a test. All twelve runs kept every promise, with no needless block.

| | c5545b2b | 739b092e | c5545b2b, again | 9e11b222 |
| --- | --- | --- | --- | --- |
| p50 wait, ms | 32; 25; 58 | 38; 209; 70 | 29; 24; 31 | 26; 25; 29 |
| p99 wait, ms | 121; 96; 252 | 257; 16% refused; 314 | 115; 95; 123 | 99; 102; 114 |
| CPU a request, µs | 3,967; 3,925; 3,681 | 3,708; 2,914; 3,541 | 4,037; 3,984; 3,845 | 4,021; 3,987; 3,823 |
| Cores kept waiting by the host, s | 19; 9; 159 | 36; 426; 160 | 4; 1; 21 | 4; 3; 18 |

The later commit was worse in each of the first three pairs, on a busy host. On a quiet one the two cannot be told apart.
