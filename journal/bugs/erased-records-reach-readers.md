# An erased member's records reached every reader that needs no consent

**Found by** an independent reviewer (a model), in the manual, as a part of erasure-leaves-copies.

**How it showed.** After `consent erase 7`, matchmaking still got her records from a topic, and keyed state still gave her value.

**Cause.** An erasure withdrew the purposes under `consent` and deleted rows. Nothing in Kafka asked whether a member was erased.

**Fix.** In a topic under `subjects`, one rule says whether a record is an erased member's, by her id as it is written. Consumers and sidecars audit and skip it, also if it was fetched before, and producers block it.
Keyed state hides her value at once, and the state's next write adds her tombstones. Each has its key's label, so that the changelog does not show who had an entry.

| Option | Why not |
| --- | --- |
| Block her tombstones too | They are how a compacted topic or a Streams table learns to drop her. |
| Write the tombstones when the erasure arrives | A state that only reads would become a second writer, and stop its owner. |
| Skip each record of a topic with no entry whose label names her | Those name up to eight members, whose data would go too. So only a record that names her alone is hers. |

**Cost.** Once anybody is erased, one lookup for each record of such a topic. A state goes through its keys after each change of choices, with at most a hundredth of its time.

**Still open:** [erasure-leaves-copies](erasure-leaves-copies.md).

**Test.** `ErasedRecordsTest`, whose last case is expected to fail.
