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
