# Consumers that write

## The problem

On [the whole fleet](whole-fleet.md), consumers that write fell 96 s behind for good. A handler waited for its batch's slowest shard, and the consumer ran one batch at a time. So `segments` fell behind as soon as a batch took 39 ms on average.

Under consent it was worse. A batch had one zone with all its members, so its first write was blocked, and from then on each member had a batch and a commit of her own: 858 records a second, against 40,705.

## Options

| Option | Why not, or why |
| --- | --- |
| Let a batch grow with the backlog | It changes the traffic, and a larger batch gives each row more categories. |
| Several batches under way, each on a connection of the pool | A key's writes overtake each other, and lateness opens all the pool's connections. |
| A queue for each shard, one batch at a time | It keeps the order, but the slow shard still takes a commit for each batch. By arithmetic it falls behind at the same 39 ms. |
| A statement for each row, on the pipes | No order, and a statement's cost for each row. |
| All that waits goes as one statement | The rows of a JDBC batch get the categories of all. Labels would depend on how slow the shard was, and only ever rise. |
| **What waits with the same categories goes as one statement, and two statements run at once** | Chosen: `BatchWriter`. No row gains a category from another batch. |

Only the last was built. The consumer needed nothing new for this, as it already commits no input whose stage is open, and goes back to the first that fails.

The price of exact labels is that batches with rare categories share less. Six cohorts of 0.4% each leave a fifth of `tastes`' batches with any one of them, and a third of `segments`'. The second statement is there for those. A label for each entry's categories would lift that, and the guard's statement has room for one.

A shared statement that fails is run again batch by batch, so that no sender sees another's error or block. One whose outcome is unknown is not repeated.

The baseline and the peer use the same writer, and their consumer now also has 128 batches under way.

## Measured

`slow-shard.json` on ten cores, with one gateway and two instances of `app`, 700 requests and 9,800 events a second, and round trips of 2 ms. One primary of two lost 80% of its time for 24 s. One run each.

| In those 24 s: median; p99, ms | Before | After |
| --- | --- | --- |
| An event to its sink, 64 a batch | **9,961; 15,204,** and rising | **22; 721** |
| The same, 512 a batch | 156; 1,049 | 90; 786 |
| The same with no writes | 20; 41 | 20; 78 |
| A request's read on the starved shard | 82; 721 | 94; 1,049 |
| Backends of its fullest copy | 15 | 14 to 24 |
| Requests that were late, of 16,934 | 0 | 16 |

So the guess was right, and the cause is gone. The starved shard now gets all its writes while it is slow, which its other clients probably feel. The two writers explain two of the nine further backends, and the rest were not traced.

With 60% withheld, the old consumer still kept up, at 131; 623 ms. The new one's run of that met a noisy host, and says nothing.

## A zone for each record

| Option | Why not, or why |
| --- | --- |
| Switch the zone as the handler walks the list | What it keeps in a local variable from one record to the next would lose its member. |
| One record a call, with the writer gathering them | It works today, but each record's categories then make a statement of their own. |
| **Hand the records over sealed** | Chosen. It is how a JDBC batch already keeps its entries apart. |

The batch's zone has the categories of all, which its size and order can show, and no member. A single record gives its zone its member, since it may be parked from there.

One consumer upserted batches of 500 by JDBC, on ten cores, in three passes of one process. Nobody had withdrawn.

| | Records a second | Records a call | Its CPU a record, last pass |
| --- | --- | --- | --- |
| No consent in the policy | 47,225; 44,948; 40,209 | 500 | 6.6 µs |
| Consent, sealed | 29,543; 34,286; 38,314 | 500 | 11.0 µs |

That is **0.76 at the median, against a goal of 0.8,** and was still rising as code was compiled. A handler that does not take its records sealed is divided as before.

A batch that is not sealed also cost too much. Each record's member was joined to the roster so far, and the whole roster was then judged again, which is quadratic. Categories are now judged as they widen, and the members once.

**What failed.**

- I dropped the members with `withoutSubjects`, which leaves *unknown* members. So every write to a table for ads was blocked. The tests with an allowed flow beside the forbidden one found it.
- The stand-in made each row in its record's zone, and its batches were still divided. A lambda had captured the batch's seed and truth, and the heap's barriers rightly gave it all the members. Those two values are the checker's, and now pass through the recorder.
- One consumer of the whole workload was still divided for good. Its events hold a second member's data, so its rows mix members in a batch of any size. A sealed batch is now divided only if its own zone has opened a record.

## Skips as ranges

A skip for consent was a record of the audit. Those of one screening, partition and rule now share one, with their first and last offset and their count. It is durable before any later record is handed over, as before. Blocks for any other cause keep a record each.

A bitmap of the offsets was left out at first, since the audit has each member's choices. [That was not enough](bugs/skip-cannot-be-found.md). Sidecars still audit each skip by itself.
