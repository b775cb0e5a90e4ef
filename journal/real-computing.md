# Real computing in the stand-in

**The problem.** A service's `cpu_us` was a spin on its thread's clock. It read no field and filled no collection, so the heap's barriers never met it, and it took the same time however slow they were.
Every figure of the main job therefore left out what the agent costs a service's own code.

| Option | Outcome |
| --- | --- |
| Real work in a loop until the clock says so | Not built. Slower code would just do less of it. |
| Measure the machine at each start, and size the work by that | Not built. Under the agent it would size the work down, and on a shared host no two processes would agree. |
| **A fixed amount for each declared microsecond** | Chosen. A slower machine or compiler takes longer, as it would for a real service. |

`Ranking` makes a candidate for each 320 ns: an object with an array of 16 numbers and a list of three texts. It counts them by city in a hash map, scores them against shared weights and a shared map,
sorts them in pages of 64, and takes one in 16 to JSON and back with a shared Jackson mapper. It is woven like the rest of the stand-in, and is not under `heap_exempt`.

## What it takes

`RankingCost`, one run each on JDK 17 beside other work. These are medians of the thread's CPU time, in µs. Under the agent each call is a labelled request.

| Declared | 10 | 25 | 60 | 220 | 600 |
| --- | --- | --- | --- | --- | --- |
| No agent | 10 | 27 | 63 | 228 | 619 |
| With the barriers of 98179f1a | 185 | 484 | 1,151 | 4,248 | 11,580 |
| No agent, and only the quick compiler | 19 | 52 | 116 | 426 | 1,183 |
| Those barriers, and only the quick compiler | 587 | 1,529 | 3,530 | 12,978 | 35,532 |

So those barriers make it 18 times as slow, and 30 times on the quick compiler, which machines with under five cores use.

The first size was 250 ns a candidate, which is what the best rounds took. The median round took a third longer, and a run's cores are never that quiet, so the size follows the median.
In a service the caches are cold as well, so the declared time is if anything too low.
