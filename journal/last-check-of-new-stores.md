# The last check of Trino, Redis and S3

An independent tester (a model), who wrote none of these adapters, listed what the manual promises for them. It recorded clients under load and faults, and judged the record against each promise.

## What is promised, and how it is judged

Each stored value is a token with its write's id, its true categories and its member. So the judge needs no label from the product to know what a client got.

| Promise | The judge looks for |
| --- | --- |
| No delivery after a fence | A category at ads, in a reply that was asked for after its ban was acknowledged and ended before the next offer to lift it. Pages, pieces of a download, errors' texts and commits to a table for ads all count |
| The same for a withdrawal and an erasure | A withdrawn member's token at the purpose that she refused, and an erased member's at any client |
| No weaker label | A zone that lacks a category of a token that it has read, or of the delete that caused its miss. In the lake, a forbidden token out of any copy |
| Each block is audited first | A block whose id is not in the audit at the end, or whose record is dated after the client saw it |
| No confirmed write is lost | A stale value, a miss with no delete, or a collection or table that lacks an item. That goes for each read, and for a last read of every key |
| A blocked write stores nothing | Its token in any reply |
| An erasure deletes | Her tokens in Redis, in any version of an object or in the lake's files, which are read past the guards |
| Allowed work goes on | A block of a flow that was allowed all the while; a flow with no success in the 45 s after the last fault; a client that hangs; a process that ends by itself |

## The rig

It runs three control nodes with the default leases and reserves, a coordinator and two workers, Redis with an append-only file that is always synced, and SeaweedFS.

- **Four services with the agent** use Jedis, Lettuce and both S3 clients: strings, hashes, lists, appends, transactions, pipelines, copies, listings, uploads in parts and slow downloads. Two of them pass data from each store to the other.
- **Trino's clients** use its protocol and its JDBC driver. They page with pauses and repeats, insert, merge, compact, alter, rename and drop, in chains of copies that a forbidden client probes meanwhile.
- **Keys are uneven.** The busiest of 200 members gets a quarter of the requests, and a tenth go to those who are being erased. The rate swings by a factor of nine.
- **The policy** bans another category about every 2 s. Four members choose as often, and one is erased by `pmesh consent erase` every 40 s, or every 25 s in the first two runs.
- **Four series of faults overlap:** Trino's nodes, the two stores, the control nodes singly and all at once, and the services. Each is a kill, or a freeze of 1 to 9 s.

Last, the judge plants 35 violations in the record, and fails unless it finds each. It also judges the record with every change dated a second before it began, which must show deliveries from all three stores.

## What it found

| Kind | Bug | By |
| --- | --- | --- |
| Loss | [A Redis transaction was blocked after it had run](bugs/redis-transaction-blocked-after-it-ran.md) | Generated commands |
| Loss | [An erasure could delete the object that replaced hers](bugs/s3-erasure-deleted-a-replacement.md) | A known issue, now with a test |
| Leak | [A source for a field labelled nothing](bugs/lake-field-source-labelled-nothing.md) | A known issue, now with a test |
| Failed erasures | [A change of a table could commit beside an erasure](bugs/lake-alter-beside-an-erasure.md) | The rig, and reading the code |
| Needless blocks and labels | [A pooled connection carried another request's label](bugs/pooled-connection-carried-a-label.md) | The rig |

## The runs

The first two shared the machine with other work, at a load of 160 to 550 on 32 cores. The last two had six cores to themselves, and all the fixes.

| Seed | Build | Lake | Seconds of faults | Deliveries | Confirmed writes | Fences | Kills; freezes | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | ec6f335c | Folder | 120 | 71,885 | 82,675 | 70 | 13; 11 | Failed |
| 2 | That, with the fixes to the lake and to S3's erasure | S3 | 150 | 67,870 | 65,289 | 97 | 17; 14 | Failed |
| 7301 | f2f978f4 | Folder | 240 | 162,901 | 134,003 | 118 | 23; 27 | Passed |
| 7302 | f2f978f4 | S3 | 200 | 128,364 | 100,414 | 100 | 16; 18 | Failed by the judge's fault. The same record passes the mended judge |

**Seed 1** failed mostly by the rig's own faults, which were mended. Its judge compared reads that name no key with writes, and a view for ads named a forbidden column.
Its services also read exceptions outside their zones, so their threads kept those labels, as the manual says. That caused 3,697 needless blocks, and keys of many members.
One such key was read after its member's erasure, which had failed and named that keyspace. The last `erase --again` failed for the same keys, of unknown members. Three needless blocks, and the erasures that met a `DROP TABLE`, were the product's.

**Seed 2** had 13 needless blocks by the pooled connection. The rig also counted 4,422 refusals for lack of a lease as crashes of its clients.

**Seed 7302** broke "allowed work goes on" for three flows. Refusals during the faults had been noted under a flow's bare name, and successes under the names of its variants.
Each of the three had over 4,000 confirmed writes in the last 45 s. The judge now matches those names, and each variant must still succeed. The run was not repeated.

An independent reviewer (a model) saw that, since seed 2, the rig excused any refusal that escaped a step, and not only a lack of a lease. The records have each reason, so the last two were judged again with that rule.
Both pass: every refusal of a service was for its lease, the audit or the control plane.

No run had a delivery after a fence or a withdrawal, a weaker label, a block with no record or a lost write. In each, all 35 planted violations were found.

| In the last two runs | Seed 7301 | Seed 7302 |
| --- | --- | --- |
| Deliveries from Redis; S3; the lake | 96,928; 26,617; 1,305 | 77,493; 20,907; 765 |
| Confirmed inserts into the lake | 70 | 38 |
| Blocks, all in the audit | 58,680 | 40,538 |
| Choices | 448 | 380 |
| Fences during a fault; the longest of all | 38; 16.2 s | 21; 7.2 s |
| Erasures that ended whole, of those run under faults | 3 of 7 | 1 of 5 |
| Deliveries after a fence if changes are dated early: Redis; S3; the lake | 1,255; 516; 64 | 958; 422; 26 |

The other erasures met a node that was down, and said what they had not searched. After the last `erase --again`, no store held a token of an erased member.
The lake's share is small, since a coordinator is slow to restart and an erasure refuses all writes while it runs. So the evidence for its durability is far thinner than for Redis's and S3's.

## Two worlds, and the earlier fixes

Trino's two-worlds test ran at e981ea9e, with 120 steps on a coordinator and two workers.

| Seed | First run | With the generator mended | Reads answered; blocked |
| --- | --- | --- | --- |
| 3 | Stopped at step 70 | No leak | 78; 386 |
| 1741 | Stopped at step 1 | No leak | 126; 337 |
| 9206 | No leak | Not run | 220; 235 |

Both stops were the generator's: it put a correlated subquery in the condition of an outer join, which Trino rejected alike in both worlds. A copy of it makes such a join an inner one, and draws the same numbers.
`TwoWorlds` itself still has that flaw, which its seed in the tests does not meet.

For Redis, generated commands, pipelines and transactions ran in two worlds that differ only in secret values. An unlabelled reply must be the same in both and hold no secret, and a blocked command other than `DEL`, outside a pipeline, must change nothing.

| Seed | Build | Histories | Replies compared | Blocks | Result |
| --- | --- | --- | --- | --- | --- |
| 1 | Before the fix | Not noted | | | Three transactions ran and were blocked |
| 1 | After it | 545 | 1,182 | 862 | Passed |
| 52 | 6cc886a2 | 1,229 | 2,757 | 1,994 | Passed |

New spellings of the bugs from [the check of Trino](check-of-trino.md) were tried at e981ea9e: columns that choose a failure, ties between members, and others' ids in a copy, along with nested sources. All 26 checks held, and Trino rejected five more statements.
The earlier fixes for a database's view, a worker's metrics, and S3's ACLs and errors were checked only by running their own tests. S3's were also read.

## Not checked

Several machines, cut links, loss of power, restores of a store or of the roots, Redis's replicas and eviction, TLS to the stores, Spring Data Redis, Amazon's S3, and Trino's catalogs of databases under faults.
