# What a Kafka handler leaves behind

A handler's call has three effects: records sent, keyed state written, and its input's offset. Small programs on a real cluster showed each
going its own way. The figures below are from one broker on a machine with a load of over 100 on 32 cores, so only large ratios count.

Two choices below have been replaced: the copies by [an abort](bugs/K37.md), and the limit on tasks by [no limit](kafka-no-clock.md).

## A commit is a write

A program sent each member's name to an ads topic in a transaction, looked up the faith, and committed only for quakers. Ads read exactly
the quakers, and every record was public.

| Option | Why not |
| --- | --- |
| Refuse a commit after the label has risen | "Send, look something up, send" is the usual handler. It would stall. |
| Hold records back until the commit | `send(...).get()` in a transaction would never return. |
| A closing record in each partition, with the final label | Every consumer must read ahead to the end of each transaction, and older consumers would leak. |
| **Abort, and send copies under the higher label** | Chosen. No new format, and no cost in rounds unless the label rose. |

A transaction of ten small records took 59 to 68 ms, and 121 to 141 ms when its label rose. Copies are capped at 32 MB.

The first rule was "join the committing zone's label". That undoes a declassification in any transactional consumer, whose zone always has the
input's label. The next was "join only if the zone has risen since the send". That leaks: a sub-zone made before the rise can send after
it. So a zone now remembers what a declassifier released for it, and only that is exempt.

An abort writes nothing. Raising the labels of undone state was considered and dropped: a batch with one forbidden record would taint the key
for the allowed records that are then handed over alone.

## Outputs that nobody waits for

A relay that did not wait for its send had its input committed, though the output was never stored. The simple cure is to wait after each
call. For 1,000 records that took 14 to 19 s, against 0.23 to 0.29 s without waiting. So the consumer goes on and holds back the commit.

When an output fails, it reads again from that input. Repeating only the failed one would be fewer duplicates, but its output would then land
after newer ones for the same key, and stay there. On the second pass the consumer waits for that call's outputs, so a failure is then the
handler's own and can be parked.

A failure that `get` has thrown is left to the handler, which may have a fallback. A callback does not count, since most only log.

An output that can never be sent has no right answer but a dead letter. Without one, the partition stops as for a damaged label: nothing is lost,
other partitions go on, and an admin decides. A dead letter that is too large is compressed, and failing that is a pointer. Splitting it was
rejected, since a tool that replays letters would take a piece for a record.

## Keyed state

Two records counted as four in a transactional consumer with no crash: a block undid the batch's transaction, but not its `put`s, and the
records came again singly. Writes are now a draft until the call succeeds.

- An undo log would have shown other threads values that were then taken back, and the changelog would have needed compensating records.
- Locks by key would let two batches deadlock on the same keys in another order. There is one draft for a whole state.
- If a commit's outcome is unknown, the state reads the changelog again. Guessing from the group's offsets is wrong once the partition has moved.

## What one call leaves for the next

A handler wrote a secret into a record's byte array and threw, and the next call got it under the record's public label. A copy for each call
would cost every record an allocation. Keeping the failed call's label would block the allowed records of a batch that comes again singly.
So each hand-over takes a CRC32C of the arrays, and a record that has changed is fetched again. That catches mistakes, not a handler that forges
a checksum. Its cost was not measured.

A `forEach` action gathered values in a `StringBuilder` and sent it from a later, public entry's zone. Each zone now starts from the caller's as
raised so far. In hash order that would block public entries at random, so the lowest labels come first.

## A changelog that expires

After Kafka's seven days a key was gone, and "no such key" read as public. Unlimited retention for every topic would keep members' data for ever.
Refusing topics that can expire would have broken every program that followed the manual. Since only adapters now hold the services' principal,
it can be trusted with a topic's settings, and opening state lifts the limit. A partition whose start has already gone is refused.

## A timeout is not a rival

Kafka aborts an overdue transaction by raising the epoch, and the client then reports that it was fenced. The coordinator's state tells the two
apart: a timeout leaves the epoch one higher and the transaction aborted, while a rival goes on to raise it again. A rival in the middle of its
start looks the same for a moment, so the transaction must also have outlasted its timeout. A commit that gets no answer is simply asked for again.
