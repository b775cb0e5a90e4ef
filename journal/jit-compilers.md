# How much to let the JIT compilers do

## The problem

A fleet's machine runs a dozen JVMs, and each compiles the same gRPC, Netty, Kafka and TLS code for itself. On a tenth of the fleet the compilers
still took a tenth of the CPU after five minutes. On a smaller, fuller machine it was worse: they took 45% after 70 s of load, and requests failed for want of cores.

## What was tried

The evening peak was folded into ten services, so that one machine of 8 cores gives each JVM the traffic that it has in the fleet. It ran with three brokers,
three control nodes and a database, guarded, at 1,000 requests/s, for 20 s after 70 s of warm-up. Two machines ran the variants in different orders. A cell has
both machines' figures. 19,559 is every request.

| JVM | Completed | Compilers, s | Services, s | p99, ms |
| --- | --- | --- | --- | --- |
| 17, thresholds at a quarter, as before | 18,151; 16,728 | 65; 75 | 42; 38 | failed |
| 17, the usual thresholds | 18,128; 19,559 | 55; 35 | 47; 50 | failed; 345 |
| 17, no uncommon traps (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`) | 15,306; 19,102 | 80; 68 | 37; 41 | failed |
| 17, the quick compiler alone | 16,404; 18,332 | 1; 1 | 64; 64 | failed |
| 25 | 12,900; 17,718 | 83; 72 | 37; 41 | failed |
| **17, shallow inlining** (`MaxInlineLevel=6`, `FreqInlineSize=100`, `InlineSmallCode=1000`) | 19,559; 19,559 | 21; 20 | 50; 49 | 315; 323 |
| 17, shallower still (4, 50, 500) | 19,559; 19,559 | 12; 12 | 54; 53 | 334; 250 |
| 25, shallow inlining and compact headers | 19,559; 19,460 | 18; 17 | 56; 57 | 293; 456 |

Shallow inlining has a price in the compiled code, so the first and the chosen row ran again at 900 requests/s after 330 s:

| | Compilers, s | Services, s | Brokers, s | All CPU a request, ms |
| --- | --- | --- | --- | --- |
| As before | 24; 15 | 48; 49 | 33; 35 | 6.9; 6.6 |
| Shallow | 7; 6 | 51; 51 | 36; 38 | 6.4; 6.2 |

The compiled code is 4 to 8% slower, and the whole is still 5 to 7% cheaper after five and a half minutes. Some time later the two must cross.

## JDK 25's ahead-of-time cache

Recording a training run crashed all ten services at exit, in `ArchiveBuilder::get_buffered_addr` (Temurin 25.0.3). They had the agent's retransformed classes, and
`AllowArchivingWithJavaAgent`. Recording the baseline, where the agent changes nothing, worked, and gave a cache of 87 MB that guarded services could start from.
With shallow inlining, at 800 requests/s after 40 s, on one machine:

| Services on | Compilers, s | Services, s | Ready after, s |
| --- | --- | --- | --- |
| 17 | 23 | 41 | 38 |
| 25 | 26 | 41 | 38 |
| 25 with the cache, twice | 21; 22 | 42; 42 | 37; 34 |

The cache holds classes and profiles, and no compiled code, so the optimizing compiler's work stays. That is not worth a training run.

## Wrong guesses

- That code thrown away at uncommon traps was most of the work. Without traps the compiler has more to compile, and did no better.
- That compiling early helps. It does on an idle machine. On a full one it moved the work into the measured window.

## The choice

The stand-in's JVMs inline shallowly, on both sides. This is a gain of the stand-in, not of the mesh. The servers that `pmesh up` starts keep the JVM's defaults: one of them
has a machine to itself and runs for weeks, so the quicker code is worth its compiling.
