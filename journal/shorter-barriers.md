# Shorter barriers

**Problem.** With [stamps at birth](birth-stamps.md), ordinary code still took about twice as long as with no agent, against a goal of 1.15.

## The floor

The compiled code shows no one culprit. A test of a header is about ten instructions: five to find the thread's permit, and five for the header. A candidate of `Ranking` meets about 120, by a count of its source, and takes 300 ns with no agent.
Each test also has a call on its slow side. All sites share a hook's profile, so that call is compiled wherever any site has taken it, and values are spilled around it.
**So code that touches the heap every few instructions cannot come near 1.15 while each access is tested.** Only a loop's copy escapes that.

These unsound builds gave bounds. Each is one run on a crowded machine, in which JVMs took turns of 15 ms on one core, so differences under a tenth mean nothing.

| Left out | Mean before | After |
| --- | --- | --- |
| All fences after reads, over twelve kinds of code | 2.08 | 2.01 |
| All barriers in the JDK's containers, over the same | 2.08 | 1.92 |
| The atomic write of a first stamp, over three kinds that make many objects | 2.02 | 1.93 |

## What was changed

Each row is one such run.

| Change | What it gained by itself |
| --- | --- |
| Rows of headers are kept with a bias and need no masks. A list's `get` has one test in the JDK for two, and woven code leaves the second look of a look-up to the JDK. A field's barrier is short enough for any compiler to inline | `Ranking` from 1.84 to 1.63, a writer of bytes from 4.5 to 3.3, and nine kinds from 2.15 to 2.00 |
| The iterators of `ArrayList` and `HashMap` need no route | A walk over a map from 5.3 to 2.5 |
| A loop's entry notes its thread's own label. Each request used to take one turn with barriers for that, so the JIT compiled both loops | `Ranking.affinity` from 2,764 instructions to 1,986, and a matrix's inverse from 5.3 to 4.6 |

Together, with the [second reads](bugs/racing-call-unlabelled.md) that closed some races. These are three runs in turn on quiet cores, on JDK 17.

| | Before | After |
| --- | --- | --- |
| The six kinds of [the first page](birth-stamps.md): mean | 1.92; 1.86; 1.96 | 1.75; 1.58; 1.75 |
| Their worst, the inverse | 5.7; 6.3; 6.1 | 2.6; 3.1; 3.4 |
| `Ranking` | 1.90; 2.00; 2.02 | 1.82; 1.84; 1.84 |

**The goal is still missed.**

## Wrong guesses

- That the fences were dear, as in the prototype. The calls beside them already stop the JIT.
- That a loop over a list lost its escape analysis. It allocated as much once the iterator was kept from all calls.
- That a profile's lines mean much without `-XX:+DebugNonSafepoints`. Inlined code is booked to the nearest call, so a fleet's profile showed misses of a cache that it does not miss.

## What stands in the way

The worst cases are still loops from one array to another, which compare a header before each store. One more way round that was designed, and not built.
The loop would announce its arrays behind one fence, and a request that raises one of its sources would stamp its targets first. A second writer with the same label must not pass the first meanwhile, loops may relay in a circle, and a request's first stamp of its own array has no slow path to do it in.
Each of those is a race that leaks if it is wrong, and the inverse would still pay for its short loops and its getters.

A start was not shortened: [the weaving](agent-start.md) is its cost, and not the size of what is woven.

Of about 30 weak maps, two hold an object's label: a pool's and a reader's. The others hold open files, requests, ledgers and the like, which stamps do not replace. None was deleted.
