# A new policy takes no new branch

**The problem.** The second after a first tightening had two to three times the usual p99. With [real computing](real-computing.md) it got worse: in one run on ten cores, the median request then took 173 ms against 21.
Compilers' threads were known to be busy in that second, and nobody had found which branch set them off.

**How it was found.** The flight recorder's `jdk.Deoptimization` events cannot be had from a guarded service, whose dump the agent checks. `-XX:+LogCompilation` is written by the JVM itself, and names each trap with its frames.
The evening peak was folded to 11 services, and ran by `bench-turns --rate 700 --turns 4`.

| Traps at the first tightening | Cause | Before | After |
| --- | --- | --- | --- |
| In the barriers, inlined into the services' hottest methods | What `heap_exempt` spares was cached by the identity of a section, which each version made anew. Every site then missed once | 44, `Ranking.page` among them | 0. Four others are in small methods |
| In a reply to a plain peer | A second test of the version, beside the one that renewals exercise | 1 | 0 |
| In gRPC's client, in two services | A SQL client asks the roots whether they were restored. It is their first unary call for minutes, and has other types than the service's own calls | About 55 | About 55 |
| In the consumers, and in SQL's ceilings | Each tests the version by itself | 24 | 6 |
| In the JDK's collections, and in looking names up | Code that was hot only at the start, and classes that load for the first delta | The rest | The rest |
| All | | 234 | 154 |

The count hides what matters. Only the first row threw large methods away, and woven code is many times slower until it is optimised again.

**The changes.** The barriers' caches go by the list of names, which an unchanged section keeps. A peer's holdings use `PerVersion`, whose one branch each renewal takes. A new version's routes are worked out with it, so that no look-up misses.
They were not timed apart. On 32 cores at 6,000 a second, the turn with the first tightening then had a p99 of 88, 107 and 168 ms in three runs, against 65 to 92, 65 to 76 and 93 to 127 for the other turns. **The goal of 1.1 is missed.**

`NewPolicyTest` reads that log from a small service. It fails if a request under a new version meets a trap in the enforcer or the barriers. It leaves out batches, SQL and gRPC's own code.

## A first block

| Option | Outcome |
| --- | --- |
| Run a failing check at each renewal | Not built. A trap fires only in the code that a block passes through. With the check trained, the same methods would meet one a level up, at `denial != null` |
| Rehearse a whole block | Not built. It would have to pass through the application's own handlers |
| Compile with no traps | [Tried earlier](jit-compilers.md), and no better |

So a first block still discards the methods on its own path, in the one service that is blocked. The test holds it to that.

## Wrong guesses

- Two [earlier looks](agent-cost.md) counted discarded methods in each second, and cleared the tightening. They were made before the services computed, and a count says nothing of size.
- The test's first driver kept a request's result in a variable. That has the request's label, so the next request was rightly blocked.
- The test kit parses each version anew, where wardens send deltas. The test therefore has a link of its own.

## A SQL client asks no more

Each SQL client made two calls to the roots at every new version, to learn whether they had been restored. Those were the third row above, and on [the whole fleet](second-fleet.md) they flooded the registry.

A restore leaves two signs that a holder gets with its lease: the directory's `restored` changes, and the next version jumps to the time of day. The client now asks only if it sees either, so each covers for the other.
A client that ran no statement under some version sees a jump too, and asks as before. `TakeoversTest` counts the calls. The traps and the turn's p99 were not counted again.
