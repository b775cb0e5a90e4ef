# What a tightening costs with 25,000 tables

**Problem.** A tightening took 667 ms on [the whole fleet](whole-fleet.md), and 394 ms on a tenth with the same policy. It changes one line, and 177 bytes reach each enforcer.

## Where the time went

`control.TighteningSteps` takes 30 changes through each role's calls on one thread of a new JVM, so the code is about as cold as a root's. It has no network, disk or agent.
The policy is written as the stand-in writes it: JSON, 30 categories, topics and one stateless sink. Each figure is the median change of the median of three runs, old and new in turn, on a crowded machine.

| Thread CPU in ms; KB allocated | 25 tables, before | 25,000, before | 25,000, after |
| --- | --- | --- | --- |
| Admin encodes the text, and the root decodes it | 0.2; 33 | 3.3; 7,617 | 3.3; 7,617 |
| Root: compresses it, on another thread | 0.2; 13 | 14.0; 2,713 | 13.4; 2,713 |
| Root: compiles | 4.2; 985 | 19.0; 17,614 | 17.3; 18,125 |
| Root: two deltas, stray sources, approvals and growth | 1.4; 138 | 11.5; 4,931 | 1.2; 130 |
| Root: the note of topics whose readers change | 1.4; 338 | **29.9**; 10,563 | 0.4; 51 |
| Root: the note of observers, and the wardens' delta | 0.2; 5 | 3.6; 405 | 0.2; 4 |
| Log, on each root and under the ledger's lock: peers' marks | 0.4; 29 | **14.8**; 5,541 | 0.2; 8 |
| Log: the delta, and whether any observes | 0.4; 19 | 3.4; 818 | 0.3; 16 |
| Warden: applies, and makes the enforcers' delta | 0.3; 17 | 1.1; 17 | 0.2; 17 |
| Enforcer: applies | 0.1; 13 | 0.1; 13 | 0.1; 13 |
| Adapters, on a request's thread: qualifiers, sinks, HTTP's sources | 0.2; 10 | 5.0; 6,203 | under 0.1; 1 |
| All, and the range of the runs | 9.0 (8.7 to 9.7) | 106 (98 to 110) | 37 (36 to 37) |
| Bytes to the root; to the log; to an enforcer | 10,990; 925; 177 | 2,538,890; 127,172; 177 | the same |

So the size costs at the root, before the commit returns. Wardens and enforcers had been [mended](large-policy-fences.md).

**The earlier benchmark hid the two largest costs.** Its policy has no topic and no stateless peer, and both steps return at once without one. It has 1,562 categories, though, which shows another cost. A change to one table shows a fourth.

| `--shape`, ms before and after | Compiling | Approvals | All |
| --- | --- | --- | --- |
| `TIDEWELL`, as above | 19.0, 17.3 | 3.5, 0.8 | 106, 37 |
| `CATEGORIES`: one of 1,562 changes | 46.1, 21.5 | 5.3, 1.6 | 101, 46 |
| `TABLES`: one table gets a second purpose | 55.3, 24.9 | 71.6, 8.3 | 180, 61 |

## Mechanisms and cures

Each acts on steps of its own, so the rows show what each gains alone.

1. **The root had two equal copies of each section:** the compiler's, from the text, and the ledger's, from the deltas. Every step that asks whether the tables changed compared them entry by entry, some ten times in all.
   The compiler now compares once, and takes the ledger's section if it is the same. The later questions are then answered by identity. 10 ms.
2. **What takes a pass over all tables was forgotten at each version:** which sources are topics or routes, which sinks exist, and which qualifiers are used. `Catalog` holds these, and a version inherits it if both sections are the very same.
   30 ms at the root, and 5 ms in each service that asks for them all.
3. **`PeerMarks.atChange` made two sets of all names,** to find a peer that stops being stateless. None does if the destinations are the same. 15 ms.
4. **The observers were found by looking each name up again.** It is now a plain loop, which still follows the size, at under 0.1 ms. 5 ms.
5. **Categories were always parsed whole.** Their unchanged [stretches](compiling-changes.md) are now skipped too. 25 ms with 1,562.
6. **Approvals grouped all destinations, and then skipped the unchanged groups.** `Regions.changed` groups only those that differ, and the names where qualified prefixes cross. Sources are not looked at if no name changed. 63 ms for one table.

`SharedSectionsTest` takes 60 random policies through 25 edits each. It compares the bytes, deltas, answers and approvals with those of a policy that was parsed whole and decoded afresh. `RegionsTest` compares the changed regions with all.
They fail if `Catalog` ignores either section, or if `changed` misses new names.

I considered a cache inside each section, keyed by the question. The topics depend on two sections, so it would have kept old ones alive. It was not built.

## What is left

- **The text.** 34 of the 37 ms are spent on 2.5 MB that travel, are compared, hashed and compressed. In a profile of the old compiler, the YAML library had 28%, mostly for blank lines and the stretches' ends, and finding the stretches 21%.
  Only a request that carries an edit, and a log that stores one, would end that. Both are changes of format, and [came later](#the-text-as-an-edit). So is a fingerprint made of the sections' hashes.
- **A change to a destination or source** drops the catalog: 2 ms in each service, and with topics one more scan at the root, est. 15 ms. One that adds to a source also searches for [earlier copies](earlier-copies.md).
- **The fleet's 394 ms are not explained by CPU.** The old steps add up to about 100 ms. The rest is probably the text's way through TLS and the tunnel, waits for cores, and some ten round trips in a row, three of them pings.
  That is inferred. The time from apply to fence was not measured again, so the goal of 250 ms is not shown. `control.FenceBenchmark --tables 25000 --shape TIDEWELL --warm-up 1 --changes 29` on a quiet machine is the next step.

## The text as an edit

A client now keeps the last text that it committed, and sends the next as splices with a CRC-32C. It also assumes that nobody has committed since, which saves a read of the whole history. The root keeps the current text, and the log stores the same kind of edit, with a whole text every 64 versions.
So 2.5 MB to the root and 127 KB in the log become under 1 KB each, and nothing is compressed.

A method of its own would have been plainer. The edit is a field of `Commit`, with a rollback to version -1 as the change, which an earlier root answers with `NOT_FOUND`. That is also how a root asks for the whole.
Hashes of chunks would serve a command that runs once as well, for one more round trip. They were not built: such a command spends over a second on its JVM.

In a running root on a crowded machine, a commit's thread then took this CPU time, with 25,000 tables:

| Step, ms | First tightening | The next eight |
| --- | --- | --- |
| Rebuilding the text, and the edit to store | 17 | 1 to 4 |
| Compiling | 26 | 17 to 27 |
| All else | 25 | 1 to 3 |

**So compiling still follows the text's size,** as the compiler looks for its stretches and parses blank lines. It could take the splices themselves.
`FenceBenchmark --tables 25000 --shape TIDEWELL --warm-up 1 --changes 29 --enforcers 200` had a median of 184 ms and a p99 of 302, once, on ten cores of a machine with a load of 119. Its first tightening took 763 ms. The code before was not timed beside it.
