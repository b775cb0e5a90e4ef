# Calls that pass on their receivers' headers

**Problem.** With [stamps at birth](birth-stamps.md), the barriers were still about 30% of all services' CPU in a profile of the main job on five machines, and the stand-in's ranking took nearly four times as long as with no agent.
The benchmarks had shown far less. They differed from a service in two ways that nobody had thought to copy:

- **The policy exempted a class.** Any exemption, of whatever class, switched off the fast path for the first write to each new array and list, and for writes by reflection.
- **Services inline less,** with `MaxInlineLevel=6`, `FreqInlineSize=100` and `InlineSmallCode=1000`. Hooks that were small enough by default were calls there.

The rest was one kind. A call on anything but seven common classes looked its effect up, and ran it before and after the call: about 25 ns to learn that a random generator had no stamp.

## What was built

1. **A site keeps a `Route` for each class that it meets:** the chain of objects that the receiver wraps, and which of their headers must be readable or stamped. If they are, the effect does not run. A class that wraps nothing is tested inline. A site's first call takes its route too, so every older test covers them.
2. **The first write asks the table of liable sites,** as a field's already did. That table now outlives a new version of the policy. It had been emptied by each, which threw compiled code away in all services at once.
3. **A new collection and its iterators, views and streams count as one object.** Before, a `for` over a local list gave that list all its barriers.
4. **A framework's new objects, and the bytes that it encodes, get a mark.** The JSON of each page had taken a weak cell, and those were nine in ten of the cells that the services made.
5. **The hooks in the JDK's containers are always inlined, and test one header.** Those for writes skip a kind that no framework was ever shown. A selector's locked `ArrayDeque` had paid two native calls at each poll.
6. `SplittableRandom` is listed as keeping nothing, as `Random` was. No call could stamp one.

## Measured

The thread's CPU and pauses in a labelled request, over the same with no agent. Thirty-three kinds took turns in one JVM, with the services' options and an exemption in the policy, on JDK 17.
The machine was crowded, and single figures moved by a fifth from run to run. Nine kinds were written for this: Guava, protobuf, Gson, beans, regular expressions, money, dates, sorted maps and futures.

| | Ranking | Beans | Trie | Protobuf | Guava | Jackson | Mean of 33 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before, two runs | 3.9; 3.6 | 4.5; 4.3 | 5.3; 5.4 | 6.1; 5.9 | 19; 20 | 1.9; 1.7 | 2.28; 2.15 |
| Steps 1 and 2 | 1.7 | 2.1 | 2.6 | 2.3 | 13 | 1.2 | 1.72 |
| With the inlined hooks, and marks for bytes | 1.7 | 2.4 | 2.6 | 2.6 | 14 | 1.3 | 1.73 |
| With steps 3 and 4, beside the second run before | 1.7 | 2.2 | 2.6 | 2.8 | 5.8 | 1.3 | 1.80 |

Step 6 and the rest of step 5 made no difference that these runs could show: the ranking took 1.7 to 1.8 times. **The goals of 1.15 and 1.25 are missed.**
The worst kinds are futures (15 times, at about 0.5 µs for a chain of four), loops that copy between arrays (4 to 6), and a method that stores one byte through its fields (4).

With only the quick compiler, the ranking went from 5.7 times to 1.7, and with its profiling from 5.6 to 2.9.

The project's own benchmark has no exemption and the default options, and shows no gain. Its labelled mean was 1.89, 1.73 and 1.52 on the busy machine, against 1.6 before on a quieter one.

The six kinds of the first design did not move: their mean was 1.99 and 1.89 before, and 2.04, 2.24 and 1.89 after, with the default options. One more run after gave 3.6.
In the slow runs the first kinds were timed before the optimising compiler had reached them. It sometimes spent over a second on one bitmap loop, in 100 to 180 KB of code.
The end of a loan was then moved out of line, and four runs of four had no such compilation. That is too few to prove the cause.

A median young pause during the ranking fell from 2.2 ms to 0.8, and with consent from 2.6 to 0.9. With no agent it is 0.3, as next to nothing is alive.
The other weak maps were left alone. None of them was written on a request's path in the profile, so one table for them all would not shorten a pause.

A million members, each with an entry of a Caffeine cache, a sealed one, or a key of a `ConcurrentHashMap`, had no needless block. All 1,000 whose entry held a faith were blocked.

## What stands in the way

The number of barriers, at 8 to 15 instructions each. No slow path is left in the ranking's profile, and no entry of it is over 4%.
To go further, a method must check an object once for several loads and stores, and still see a write that races with it. Only loops do that now.

## Wrong guesses

- **That the first write's compare-and-set was dear.** A plain store, which is unsound, gave 273 and 288 µs against 290 and 278.
- **That the fences were.** Without any, also unsound, the ranking was no faster.
- **That the hooks explain the compilers' CPU.** They were 9% of the bytecode that the optimising compiler took in, in four services' first minutes. Much of the rest was the start: jars, regular expressions and the weaver itself.
- **That a class on which a call has no effect could share the test for one that is only read.** A woven object that takes a lock during the call would then have been read as a whole. This was found by reading, before it ran.
