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
- **The policy** bans another category about every 2 s. Four members choose as often, and one is erased every 25 s by `pmesh consent erase`.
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

The first two shared the machine with other work, at a load of 160 to 550 on 32 cores.

| Seed | Build | Lake | Seconds of faults | Deliveries | Confirmed writes | Fences | Kills; freezes | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | ec6f335c | Folder | 120 | 71,885 | 82,675 | 70 | 13; 11 | Failed |
| 2 | That, with the fixes to the lake and to S3's erasure | S3 | 150 | 67,870 | 65,289 | 97 | 17; 14 | Failed |

**Seed 1** failed mostly by the rig's own faults, which were mended. Its judge compared reads that name no key with writes, and a view for ads named a forbidden column.
Its services also read exceptions outside their zones, so their threads kept those labels, as the manual says. That caused 3,697 needless blocks, and keys of many members.
One such key was read after its member's erasure, which had failed and named that keyspace. Three needless blocks, and the erasures that met a `DROP TABLE`, were the product's.

**Seed 2** had 13 needless blocks by the pooled connection. The rig also counted 4,422 refusals for lack of a lease as crashes of its clients.

Neither had a delivery after a fence or a withdrawal, a weaker label, a block with no record or a lost write.

## Not checked

Several machines, cut links, loss of power, restores of a store or of the roots, Redis's replicas and eviction, TLS to the stores, Spring Data Redis, Amazon's S3, and Trino's catalogs of databases under faults.
