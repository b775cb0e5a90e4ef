# One machine, against earlier versions

The goals were twice d6bc6f4's capacity, and half its p99 at 7,000 requests a second. The p99 is met, at 0.31. The capacity is missed: it has hardly moved.

"New" is 6172158e, "Say which run showed the waits for a core". Later commits were not timed. Each comparison had a fresh virtual machine with
32 AMD EPYC cores and OpenJDK 17, and ran old and new in turn. All runs were guarded, and none had a violation. No run is left out.

## Against d6bc6f4

```
pmesh bench-capacity workloads/evening-peak.json --rate 7000 --to 19000 --steps 13 --seconds 65 --warmup 90 --drain 10
```

Each cell has the percentage of requests within 250 ms, and the p99 in ms. A step holds at 99.9%, and those that held are bold. A dash is an infinite p99: over 1% were
refused or late. The last column adds `--pin`, and ran on the second comparison's machine.

| Rate | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 | Pinned |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7,000 | 99.78, 212 | **100, 70** | **99.98, 163** | **100, 65** | 98.69, 264 | **100, 53** | **100, 53** |
| 8,000 | 99.89, 197 | **100, 113** | **99.997, 153** | **100, 65** | **99.997, 170** | **100, 54** | **100, 63** |
| 9,000 | 97.08, 285 | 99.77, 205 | **99.99, 178** | **100, 132** | 99.77, 217 | **100, 66** | **100, 78** |
| 10,000 | 92.08, 333 | 96.46, 305 | 99.73, 227 | **99.92, 180** | 99.45, 238 | 99.66, 205 | **99.99, 170** |
| 11,000 | 49, - | 82, - | 86, - | 94, 398 | 69, - | 93, 495 | 97, 301 |
| 12,000 | 25, - | 70, - | 63, - | 73, - | 58, - | 90, 399 | 98, 273 |
| 13,000 | 17, - | 67, - | 68, 596 | 72, 635 | 59, - | 83, 482 | 84, 454 |
| 14,000 | 15, - | 54, - | 47, - | 61, - | 48, - | 65, - | 79, - |
| 15,000 | 13, - | 34, - | 41, - | 57, - | 30, - | 57, - | 62, - |
| 16,000 | 14, - | 42, - | 42, - | 59, - | 30, - | 53, - | 67, - |
| 17,000 | 10, - | 39, - | 29, - | 50, - | 25, - | 53, - | 56, - |
| 18,000 | 15, - | 26, - | 16, - | 41, - | 28, - | 34, - | 49, - |
| 19,000 | 12, - | 25, - | 28, - | 39, - | 25, - | 32, - | 33, - |
| Idle cores over the steps, % | 25 to 34 | 27 to 31 | 21 to 25 | 22 to 29 | 22 to 29 | 20 to 29 | 23 to 37 |
| Most withheld by the host, % | 30.5 | 3.0 | 0.4 | 0.3 | 1.8 | 0.1 | 0.1 |

The step of 7,000 in detail:

| Figure | Old | New | Pinned |
| --- | --- | --- | --- |
| An emit's p50, ms | 46; 31; 38 | 11; 12; 12 | |
| An emit's p99, ms | 105; 83; 167 | 26; 29; 25 | |
| CPU a request, µs | 3,051; 3,223; 3,213 | 3,022; 3,085; 3,084 | 2,760 |
| Services, CPU seconds | 63.5; 69.5; 67.5 | 66.8; 68.2; 68.2 | 57.7 |
| Brokers | 14.1; 16.1; 15.1 | 14.5; 14.2; 14.3 | 14.3 |
| Databases | 14.0; 14.0; 14.7 | 14.4; 14.7; 14.6 | 13.7 |
| Compilers | 10.5; 8.3; 10.0 | 3.3; 3.8; 3.5 | 4.0 |
| Generator | 3.1; 3.5; 3.5 | 6.1; 6.3; 6.4 | 6.1 |
| Control nodes | 2.7; 2.6; 2.8 | 1.8; 1.8; 1.9 | 1.8 |

- The waits fell with [the emit's](group-commit.md). That is a gain in the stores, which a baseline gets too.
- The services use as much CPU as before, although [they used 0.74 of it](service-hand-offs.md) on machines of 8 cores. This run sizes the event loops for 19,000 a second.
  The run below, sized for 7,000, spent 1,660 µs a request in services against about 1,940 here, and 2,718 in all. It had another machine, so that only suggests the cause.
- A fifth or more of the cores stay idle in overload, on both sides and also when pinned. These runs had no profiler, and do not say why.
- At 12,000 the new side's p99 was 56 to 77 ms for an emit and 8 to 11 ms for a read, and the generator ran 32 to 61 ms late. None of those alone explains its requests' waits.
- The first tightening falls in the step of 11,000, which no run held. The steps below it have no policy change.
- d6bc6f4 [once held 9,500](earlier-figures.md#capacity), with another command and on another machine. It did not here, so compare only within a table.

## Against `first-version`

```
pmesh bench FILE --rate RATE --seconds 20 --warmup WARMUP --drain 10
```

86cc2dc's own `evening-peak.json` has one emit fewer in two kinds of request, so both sides got today's file. The figures cover the whole 20 s, with three tightenings.

| Rate; warm-up | Side | p50, ms | p99, ms | CPU a request, µs | Refused | Slowest tightening, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 600; 60 s | Old | 48.3; 47.7; 43.2 | 130; 148; 114 | 18,133; 17,521; 17,940 | 0 | 843; 696; 832 |
| | New | 15.0; 14.8; 15.1 | 40.2; 39.6; 41.3 | 10,178; 10,155; 10,175 | 0 | 96; 108; 102 |
| 7,000; 90 s | Old | 209 | 588 | 3,495 | 1,305 of 137,689 | 821 |
| | New | 18.4 | 51.8 | 2,718 | 0 | 143 |

The three repeats went to 600 a second because 86cc2dc had [failed at 1,200](earlier-figures.md#against-first-version). That was a wrong guess: after 90 s of warm-up it
completes 99% of 7,000 a second, though only 64% within 250 ms. So the more telling rate has only one run a side. At 600 the JVMs are not warm either: compilers take
a fifth of the new side's CPU.
