# Labels in Redis and S3

**The problem.** Both were plain exits, so one faith labelled every key of a server, and ads could read none. With Lettuce or the asynchronous S3 client it labelled the whole process.

## Where a Redis key keeps its label

The server's CPU for one operation on 100 bytes, pipelined over a Unix socket. Each is the best of five rounds of 20,000, on a busy machine.

| Way | Read | Write | Outcome |
| --- | --- | --- | --- |
| A plain `HGET` or `HSET` | 0.56 µs | 0.72 µs | The limit |
| The seal inside the value | The same command | The same command | Chosen for strings. Expiry, eviction and dumps take both at once |
| The seal in a field of the hash | 0.57 µs | A script | Not built. It fits only hashes, and every count, scan and random field would have to hide it |
| A second key, in `MULTI` with the size | 1.9 µs | | Chosen for reads of one collection |
| The least script that reads both | 4.0 µs | | The floor of any design with Lua |
| The guard's script: alone; 50 in one call | 10.8; 6.3 µs | 12.9; 7.5 µs | Chosen for all other writes. A counter takes 12.2; 8.9 |

A write cannot use `MULTI`. Redis runs the rest of a transaction after one command has failed, so data could be stored whose label was not.

**So collections and counters miss 0.9 of plain, and will.** A pipeline is bound by the server's one thread, and a change of a label needs a comparison there, which takes a script. The least script costs seven plain commands. Only a module in the server could do better, and managed services load none.
The first version read collections in the script too, and kept 0.51 of plain with Jedis and 0.45 with Lettuce, on hashes of 100 bytes with four reads to a write (one run).

## How a change raises a label

| Option | Outcome |
| --- | --- |
| The server keeps the set of all writers' seals | No conflicts. But a forbidden `LPOP` is found out only after it has popped, a set that many members write grows without end, and `RENAME` cannot seal for the new name. Not built |
| Read the label, and then write under `WATCH` | Two round trips always, and Lettuce shares one connection among all threads. Not built |
| Send the seal to be written, and let the script refuse any other state | Chosen. One round trip while a key's writers have its label, and two otherwise. A blocked change has no effect |

A command that is sent back must not be overtaken, so nothing follows a script until it has answered. What gathers meanwhile shares the next script.
With Lettuce that is done on the event loop. A lock around the endpoint could deadlock with its own, and a writer on the loop would overtake the tasks that other threads have queued. As a side effect, many asynchronous commands share one flush, and small ones run three times as fast as plain.

**A wrong first try.** A counter that is made of nothing tells that its key was absent, which a remover may have caused. At first every read of a counter or collection took the keyspace's label of removals. To read the store's contract showed the cost: after one faith's delete, or a restore of the roots, ads could read no hash at all.
Now the maker takes that label, once. `Store.coversAbsence` spares it the second round trip when there is nothing to take.

## Which store a key is in

One store for a server would block ads at every miss, once any faith had a time to live. Prefixes from a client's settings or from the policy can change, which would move a key away from its store-wide labels. So the keyspace follows from the name alone.
A star in the policy would let a request invent stores, whose names go to the audit and the roots. So each is listed by name, as is each bucket.

The member is one part of the name, and not all the rest of it. `42:photos` and `42.json` are well-formed ids of members who have never chosen, so her withdrawal would have passed them by.

## S3

Metadata is stored with each version in one step, and comes back with each read. Tags would be a second request, and can change apart from the object.

- **The label goes ahead of the body.** A stream may read more while it is sent, and a file shows its label only once it is opened. To buffer would bound an object's size. So each piece is checked, and a rise cuts the upload short.
- **Nobody can read an unfinished upload's metadata.** A table of uploads in the process would keep other processes from adding parts. So the id carries the seal.
- **The seal has the size and no digest,** which would need the body before the headers, and could not be checked for a range.
- **To delete a version is a write to the one below it.** To give every read of a versioned bucket the label of removals would close it as a whole. Such a delete is blocked unless the older version has the label already.
- **Presigned URLs** are made with no request, so only the bucket can refuse them. SeaweedFS ignored a denial of `REST-QUERY-STRING`, and obeys one of all but `REST-HEADER`.

A proxy stands for the client, and not the SDK's `DelegatingS3Client`, whose `delegate()` would hand out a plain client with sockets that the agent leaves alone.

## Throughput

`RedisThroughput` on eight quiet cores, guarded over plain in one JVM with the agent. Each run warmed up for 4 s and measured for 3, in alternating slices, and each was of a later build. The goal was 0.9.

| | Jedis | Its pipeline | Lettuce | Asynchronous |
| --- | --- | --- | --- | --- |
| Strings of 100 B | 0.88, 0.92, 0.99 | 0.94, 0.84, 0.84 | 0.98, 0.96, 0.93 | 3.2, 3.3, 3.0 |
| Strings of 65 KB | 1.03, 0.89, 1.02 | 0.89, 0.89, 0.96 | 0.79, 0.88, 0.88 | 0.75, 0.77, 0.79 |
| Hashes of 100 B, read in the script | 0.51 | 0.13 | 0.45 | 0.86 |
| The same, read in `MULTI` | 0.69 | 0.15 | 0.72 | 0.82 |
| Hashes of 65 KB | 0.68 | 0.35 | 0.57 | 0.32 |

After the first run, Lettuce got a string's value as a view and not a copy, which is the step from 0.79 to 0.88. Its one event loop still copies and checksums each large value.
A pipeline gains little from `MULTI`, since all that follows its first write shares that write's script. The version that read in the script is 39df003e.

`S3Throughput` kept 0.90 and 0.88 on 1 KB, blocking and asynchronous, and 1.06 and 1.13 on 4 MB, in one run. So its noise is over a tenth. It has not been profiled, and the guard looks up the SDK's method by reflection for each request.

## What the tests showed

- A plain client and a guarded one get the same answers to 12,000 seeded commands of 97 forms: alone, in pipelines and in transactions.
- Twenty faults were put in, in seven runs, and a test failed for each.
- `TestMesh` guards no files or sockets, so the test of a labelled file first stored it as public. It needs `Exits.guard`, which also showed that the adapters claim only their own sockets.
- Spring Boot brings Jedis 8, which asks for RESP3 by itself. The first version, built on Jedis 7, would have refused its handshake.
- A Lettuce command listener got each reply before its check. That was found by reading, and the command now gives its reply up first.
- The first benchmark of S3 made 125 small requests a second on both sides, and so showed nothing. Its threads put to the same few keys.
