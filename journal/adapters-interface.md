# One interface for adapters

**The problem.** Adapters called `Gate`, which had 49 public methods, and each put the rules together for itself. Whose a record is, whether she is erased and what a missing label means were decided in Kafka's `Topic`, again in SQL and partly in `Peer`.
The last check before a plain exit lived in the agent's jar. A third store would have been a third copy, and no test said what a store owes over time.

## The result of a check

| Option | Outcome |
| --- | --- |
| Null or a `Denial`, as before | The seal or hand-over is there whether or not the caller has looked. A denied `HandOver` was an object that one could write under. |
| Three cases with no value | The same fault. |
| `Decision<T>`, of which only `Allowed` holds the value | Chosen. A check that gives nothing shares one `Allowed`, so a hop still allocates nothing. |

A block cannot be a finished result, since it becomes a refusal if the audit fails. So `Blocked` holds the `Denial` that settles later, and code that must not wait goes on using that.

## The label of a miss

Kafka's keyed state keeps a tombstone for each removal. A cache or bucket does not, and a miss can tell what its remover knew.

| Option | Outcome |
| --- | --- |
| Ask the roots at each miss | A round trip for each, and no miss while they are away. Not built. |
| Mirror the label in the store, as SQL does | It needs a compare-and-set of each adapter, and SQL's machinery for noticing that the store went back. Not built. |
| Keep it among the peers' marks | Chosen. Readers have a copy, writers wait out its notice, and reserves cover outages, with no code in the adapter. |

One label for all writes would block an ads service at every miss of a cache that holds one faith. So there are two: removals label a miss, and writes label a listing.

**A wrong first try.** After a restore of the roots, each enforcer at first gave a store all that it may hold, for good. The contract's allowed half failed: that label has the ids which a restore sets aside, so even matchmaking was blocked at each miss, and nothing could cure it.
Now the roots raise one key for all stores, and `emptied` on a table or topic clears it. That is still coarse. The audit's counts would say which stores were written since the backup.

## What moving Kafka showed

- `Topic` was right for a log and wrong for a store in two places. A tombstone is its member's data, so an ads cache could not have deleted the item of a member who had withdrawn. And a keyed state must not block a key whose label names an erased member, since that label never falls and other members share the key.
- The sidecar and the producer had different tests of whether a record carries its commit's label. They now share the sidecar's, which goes by what a header keeps.
- A keyed state counted a read under the zone's whole label, and a consumer under the record's. Both now count the record's.
- A batch first counted and joined each run of equal labels. With three labels in random order the runs are short, and it gained nothing. It now does so once for each distinct label.

## Cost

Counted in the thread's CPU time on a crowded machine, a hop (send and receive) took 150 to 170 ns before and after, and allocates nothing.

## The contract

Eight faults were put into the example adapter, one at a time: no check of a miss, of a listing, of a removal or of a missing seal, a read into another zone, no key, a public label, and a label without its members. `StoreContract` caught each, with 1 to 16 of its 23 cases.
The example is tested with no agent, which would otherwise carry labels through the test's map and hide a dropped one.

## What is left outside

SQL still calls `Gate`, and so does the agent, which keeps most of its methods public. `Custody` is the agent's. Adapters' hooks, Kafka's wait for a handler's tasks and the sidecar's memory of its program use more than the interface, and `AdapterImportsTest` lists the last two.
