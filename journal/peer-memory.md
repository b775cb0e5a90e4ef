# What a peer with no enforcer gives back

**The problem.** An independent tester (a model) stored a faith in a Redis that was listed for matchmaking, read it in a public request of another process, and wrote it to ads' file.
psql did the same through the query engine. `never` passed lint both times, because a sink was taken for the end of the road.

**The rule.** What comes from such a peer has the label of all that went to it. The hard part is the race: process A sends, and process B reads a microsecond later, with no message between them but the peer's.

## Options

| Design | Reader's cost | Why not |
| --- | --- | --- |
| All that any version of the policy allowed there | None, and no state | Needless labels, below |
| No categories, but the peer's purposes as declared purposes | None, and no state | A later ban on religion would miss the rows that were copied from the peer, as they lack the category. Public values could never leave those purposes. |
| A mark in the registry, read after each reply | A round trip to the roots for each reply | A cache would be slower than the database behind it, and the roots would carry the request rate |
| Each rise is a new policy version, sent once it is fenced | None | A service's request would void approvals, `--replaces` and shadow runs, and fill the history. A dead enforcer would hold up the send for a lease's term. |
| A second counter in the lease protocol | None | It changes the protocol, its model and its simulation for an event that happens once for each peer and category |
| **A mark in the registry, which readers hold under a lease of their own** | One more reading of the clock | Chosen |

Only the last was built. The first two were judged on `tidewell.json`: of its 30 categories, a sink for matchmaking admits 27, one for product 26, and one for ads 20.
Under the first design a cache that only ever held public values would give all of those. For five of the seven purposes, nothing that a request did after such a read could go to
any other purpose, and each row that it wrote would keep that label. A ban on any one of the 27 would close the cache to its own readers.
The design has one use: after a restore of the roots, rises may be lost, and the resume falls back on it.

## The protocol

A reader may use its copy for a notice of 2 s, counted from before it asked, less the 200 ms for which a warden shares an answer. A thread renews it every 400 ms by reading one
small value, and stops after five minutes with no read. A sender raises `sent`, changes that value, waits out the notice and 1% for drift, and then raises `known`. It sends only what `known` covers.
Without the second mark, a sender that found `sent` raised could not tell whether its raiser had waited or died.

The notice trades the first send's wait against the outage of the roots that readers ride out: 1.4 s, where an election takes about 0.5 s. All enforcers must agree on it. A release that
lengthens it must first have senders wait longer.

Marks are kept by the policy's entry, not by the address. That bounds them, and a cache's replicas under one prefix share one. A reader joins the marks of every entry that fits the name, or else
a narrower entry would have cleared a mark with nobody's approval. `emptied` is a number, and not a command that deletes, so that it is approved and recorded like any loosening, and so that lowering it is a tightening.

## Numbers

Thread CPU time against real roots, six interleaved rounds of two million calls, on a busy machine:

| | Before | With marks |
| --- | --- | --- |
| The label of a reply | 61 to 74 ns | 117 to 135 ns, and no allocation |
| Beginning and closing a transfer | 102 to 151 ns | 102 to 138 ns, and the same 88 bytes |

With the sender's wait taken out, `PeerMemoryTest` failed: the reader's copy lacked the category.

## What it does not cover

The first send blocks its thread, also an event loop's. What a peer got outside the mesh has no mark. [Two entries for one server](bugs/two-entries-one-peer.md) and [a stateless past](bugs/peer-marks-start-empty.md) were mended later.

## Three ways in which a label lagged

Each was first shown by a test that failed (`RepliesTest`, `PeerLabelsTest`).

| Leak | Fix | Not chosen |
| --- | --- | --- |
| A command's output went to a file or the next command, and was labelled at the start. Another run then sent the command a category. | Output that no read asks about has all that the policy lets the command be sent. | A watcher that kills the child within the notice: a frozen JVM leaves it running. Pumping the bytes through the JVM: children could not outlive it. |
| A process with no lease went by its last policy, in which the peer was `stateless` or unlisted. | It notes the peer, and its next lease raises the whole process if the peer then remembers. | Refusing the read would fail health checks on unlisted ports in every outage. |
| A sender kept `known` marks that a restore had lost, and an `emptied` number was used again. | A copy counts only under policies with as many ids set aside, which each restore adds to. | Dropping the copy at each version would abort transfers in flight at each change. |

A child that is running when its own entry is added or widened was the reason to [pump the bytes after all](bugs/running-child-keeps-label.md).
