# Costs that the benchmarks hid

**Problem.** Bug fixes raised the main job's CPU ratio from 1.15 to 1.6, and no benchmark of a part showed it. Each was a class with a command of its own, and most ran with no agent.

**Choice.** `evidence/benchmarks/adapters` runs them all with the agent. Tests count statements, stack walks and bytes, since a shared machine cannot time.
Two new workloads have more rows and deeper trees. `long-scroll.json` is for tuning, and `date-night.json` only for final figures.

## What this showed at once

**The baseline ran the barriers.** Every side's JVM got `-javaagent`, under a comment that it does nothing with no enforcer. That ceased to be true when the barriers came.
A profile of the baseline had about 50 µs a request in them, so the ratios of f435d218 are a little too kind. Only guarded services get the agent now.

**A file sink was at 0.14 of plain, and not 0.80.** Its benchmark left the exits unguarded, which no service does. Under the guard, each write counts the file's hard links, by a path through `/proc` and a map of attributes.

| 200 B, one run each on a busy machine | One thread | Eight |
| --- | --- | --- |
| Exits unguarded | 0.80 | 0.78 |
| Guarded, asking by path | 0.14 | 0.22 |
| Guarded, with `statx` on the descriptor | 0.48 | 0.52 |

A write is one system call and the count is a second, so about 0.6 is the floor. Counting once in 20 µs would hide that in a tight loop, gain a real service nothing, and make the rule inexact. It was not built.

**The plain side of an adapter's benchmark shares the JVM,** and so pays for the agent's hooks in the JDK. The main job has no such bias.

## A wrong guess

I expected the audit to be most of the control nodes' CPU. In a profile of the evening peak at 1,500 requests a second, its threads had 18% of their samples, and the compilers 45%. So its path was left as it is.
