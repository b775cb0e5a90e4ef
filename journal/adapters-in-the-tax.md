# The adapters' part of the tax

**The problem.** The mesh [adds 55% to the main job's CPU](main-job-with-computing.md), and the goal was 15%. The heap's barriers are about half of that.
The plan for the rest was to work once for each batch or connection, and to put leases and the audit on one light thread. This page asks what that could gain.

**The answer: about a tenth of the services' CPU at the very most, in pieces of 1% each.** So neither was built.

## Where a service's CPU goes

Each sample belongs to its innermost frame that is not the JDK's, and the declared work keeps its own barriers. The profiles are async-profiler's.

- **Folded:** one `bench-turns` at 82dfd128, of the evening peak's three commonest requests on eight services, at 1,200 a second on eight cores. Their host withheld a third of the time, so both sides were overloaded and still compiling.
- **A tenth of the fleet:** 37 of its instances at edb7f931, at 40,000 a second with consent. The profile has no threads' names, so their background work lies in the other rows.
- **Bytes:** the folded job again, at 400 a second. The baseline allocated 2.70 GB in that time, and the mesh 3.16.

| % of that side's services | Folded baseline | Folded, guarded | A tenth, guarded | Bytes, guarded |
| --- | --- | --- | --- | --- |
| Libraries, the kernel and the stand-in | 61.9 | 34.9 | 38.6 | 23.3 |
| The declared work | 23.7 | 21.0 | 21.5 | 67.0 |
| Compilers | 9.9 | 23.5 | 8.1 | |
| Collectors | 1.8 | 2.1 | 6.9 | |
| Barriers outside the declared work | | 6.1 | 10.2 | 2.0 |
| The agent's other hooks | | 1.6 | 1.9 | 0.9 |
| The enforcer and labels | 0.2 | 2.9 | 7.6 | 2.3 |
| The lease's clock | | 0.6 | 0.7 | |
| SQL's adapters | 1.2 | 1.1 | 2.8 | 0.7 |
| Kafka's adapter | 0.6 | 0.8 | 0.8 | 0.4 |
| gRPC's adapter, with the balancer | 0.6 | 0.7 | 0.6 | 1.9 |
| File sinks | | 0.2 | 0.1 | |
| Threads of leases; of the audit; of wills; others | | 2.1; 0.9; 0.7; 0.9 | | 0.3; 0.1; 0.9 |

- **Once for each connection** could save part of the rows from the enforcer to the file sinks, without SQL's: 5% folded. On the tenth the enforcer's row is higher because of consent, whose members differ from message to message.
- **Background threads** cost by the second, and not by the request. On the tenth, the lease's handling of notices was 0.6% and sending the audit 0.4%. The wills' row is inflated, since other runs shared their folder.
- **The boot clock** is most of the clock's row. It is read once in a millisecond, which in a service is nearly once for each wake-up. Reading it less often would weaken [the argument for it](lease-clock.md#a-third-clock-now-and-then), for 0.5%.
- **An emit is not twice the baseline's.** At 6,000 a second it took 11 ms against 9.1, and in the folded run 90 against 67. It is a call up to its handler that doubles, as it waits for a busier loop.

The one change that came of this is that [a new version asks the roots nothing](new-policy-no-new-branch.md#a-sql-client-asks-no-more).

## Overload

In overload the mesh completed 0.5 to 0.6 of what the baseline did, and the cause was not known. The folded run was such an overload: both sides left 7% of the cores idle, and the mesh did 0.58 to 0.60 of the baseline's calls, rows and events.

A full machine completes what its CPU pays for, so a CPU ratio of 1.55 allows 0.65. The compilers probably explain the rest: woven code gives them three times the work, and they took 23% of the guarded services' CPU against 10%.
No part of the mesh stood out that does not at a lower rate. **So the goal of 0.85 needs a CPU ratio under 1.18,** and no change to `Admission` can reach it.
That is one run, a little above capacity. Three and ten times the capacity were not run again.
