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

Nanoseconds of the thread's CPU for the checks and the seal alone, with no broker and no agent. The records have 100 bytes. Each range is of three processes, taken in turns with 98179f1a on a machine that was busy with tests, and each process gives the best of 12 rounds.

| | Before | After |
| --- | --- | --- |
| A hop: send and receive | 148 to 152 | 139 to 150, and no allocation |
| A record's write | 148 to 171 | 160 to 175 |
| Its read in a batch of 500 with three labels | 104 to 121 | 113 to 121 |
| Its read alone | 234 to 248 | 279 to 287 |
| In a batch of 500 members, under consent | 808 to 827 | 800 to 967 |
| Alone, under consent | 427 to 448 | 508 to 546 |

**A wrong guess.** I expected judging each label once to speed up a batch, and it gains nothing that shows. What is left for each record is mostly finding its header and verifying its seal, though I did not profile that. A record by itself costs 40 to 100 ns more, as `admit` also raises the zone.
Under consent a record costs seven times as much in both versions, with 1 KB of garbage. Those two are where a consumer's time can be won.

## The contract

Eight faults were put into the example adapter, one at a time: no check of a miss, of a listing, of a removal or of a missing seal, a read into another zone, no key, a public label, and a label without its members. `StoreContract` caught each, with 1 to 16 of the 23 cases that it then had.
The example is tested with no agent, which would otherwise carry labels through the test's map and hide a dropped one.

## What an independent tester (a model) found

| Fault of the first version | Now |
| --- | --- |
| A batch was checked by itself, so a single read and then a batch made a forbidden combination. I had left the zone out so as not to block a consumer for its process's label. | The zone's label counts whenever the batch raises it. |
| `send` to a plain peer was allowed, and left no mark on that peer. Only a comment said to use the exit. | It is refused. |
| A look-up's key went to the store unchecked, and an unlisted store's listing was public. Kafka's state is in memory, so moving it had not shown this. | `ask` checks the key, and such a store is blocked. |
| A listing had an erased member's key. | `readKeys` leaves it out. |
| The field that names the member was sealed only if the adapter gave it twice. | One list of fields serves both. |
| A prepared write sealed any later item. | It seals only its own. |

The contract gained the combination, the look-up and the listing. It still passes an adapter that writes a value before its seal, or asks for the store-wide label before the store has answered, as it has one client at a time.

## What is left outside

SQL still calls `Gate`, and so does the agent, which keeps most of its methods public. `Custody` is the agent's. Adapters' hooks, Kafka's wait for a handler's tasks and the sidecar's memory of its program use more than the interface, and `AdapterImportsTest` lists the last two.
