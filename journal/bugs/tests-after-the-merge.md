# What the first full run after the fixes showed

The fixes of each area had been tested alone. One run of all modules, beside other work that kept the load at 50 to 70 on 32 cores, failed five tests.

| Test | Cause | Done |
| --- | --- | --- |
| `ThreeCopiesTest` | [A bug of the guard](close-fails-after-failover.md) | Mended |
| `StreamedBodiesTest` | A cut response passed for a whole one | See [short-bodies](short-bodies.md) |
| `StoreCommandsTest` | It expected a bare record at offset 1. The [cut-over's probe](cut-over-strands-records.md) now takes two offsets. | It expects the offset that the broker gave. |
| `PrivacyAnswersTest` | It expected a gap in the audit, because a benchmark's end killed the query engine. Since processes are [stopped gently](stop-crashes-database.md), the engine's last report raced the wardens' end. | A run stops the engine before the control plane, and the test expects no gap. `EarlierCopiesTest` has the dead enforcer. My first guess was that the search for copies had lost its gaps. |
| `StoreFaultsTest` | No write was acknowledged in the 7 s before its first fault | See [store-faults-start-cold](store-faults-start-cold.md) |

The benchmarks also no longer compiled, and `ModuleGraphTest` failed on a test dependency whose scope was only inherited.
