# A peer with no enforcer got a forbidden combination in parts

**Found by** the author of [the sidecar's fix](combination-passes-in-parts.md), by reading.

**How it showed.** An ads peer that may not have a city together with an age was sent one and then the other. Two instances behind sidecars could also get one part each at the same moment.

**Cause.** Each send was checked alone, though the roots keep all that a peer was sent.

**Fix.** A category's first send to a peer is checked together with that. The sender then adds it to a value at the roots by compare-and-set, so that of two at once only one goes on.
To raise the peer's mark and judge the result would be one step too, but it would leave the blocked part in the mark, and label all the peer's replies with it.

**Cost.** Three more requests to the roots at a first send, and only if the policy has combinations. The first part keeps the second out for good, also for other members, until the peer is `emptied`.
The block's record names no request. A `stateless` peer, the edge, logs and files keep no such label, and are still checked a send at a time. After a restore of the roots a peer counts as holding both parts, and so is sent both.

**Test.** `PeerCombinationsTest`.

The promise check's judge had demanded both parts for its analyst, a plain client, and so `ShortRunTest` failed on this fix. It now excuses the one part that the analyst never gets in a run, and nothing if it gets both.
An independent tester (a model) read that change, and judged it intended with one weaker edge: a wrong block from before the first part was sent is excused too.
