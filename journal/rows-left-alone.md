# Rows that a write leaves alone

## The problem

A service deleted every candidate who was no Quaker. The rest kept their public labels. A scan was blocked by the high-water label, but
permitted-rows mode ignored tombstones and gave ads exactly the Quakers. Lookups by key did the same, one row at a time.

Two worlds that differ only in secrets did not show the second half: a lookup is the same in both or blocked in one. But a carrier that forwards
the candidates it finds, and does nothing for the others, is never blocked and never audited.

## What was chosen

There are two kinds of choice, and they cannot be treated alike.

**The statement chooses, by what it reads.** Then every row that it could have written depends on that. With a key range, one more UPDATE
labels those rows. With none it would rewrite and lock the whole table, and scan it again for each later statement, so the table's floor rises
instead. Guards cache the floor, so that changes the stamp. It is done just before the commit: done earlier, it would fail the writer's own
transaction, and outlive a rollback.

The price is real. `UPDATE orders ... WHERE email = ?` puts the source of `email` on all of `orders`, since it has the same shape as
`WHERE faith = ?`. In the random twin test, results that were not secret fell from over 100 of 500 to 73 and 70 on two of three seeds. That test now
starts its tables afresh every 150 steps, and keeps its threshold. Once, halfway, was not enough (92).

**The application chooses, by the keys that it names.** Labelling all other rows with its zone would end row labels altogether. Here only
permitted-rows mode changes, since it turns many blocks into one answer. A tombstone now also keeps what its row had before. If the reader could
see that, the result carries the tombstone's label. Deleting a row that was hidden anyway, which is the usual case, changes nothing. An update over
many first keys raises a label of the table that only this mode reads.

## A loop of updates by key

At first an update by key that hid its row stayed a mere omission, so a loop of them could mark everybody but the Quakers. An opt-out is the
very same statement, and the mode exists for opt-outs. These were weighed, and only the last was built:

| Option | Why not |
| --- | --- |
| A zone's second key makes it a choice | A consumer has a zone for each member's event, and leaks just the same |
| Every update raises the table's label for this mode | An update of a row that was hidden anyway would close the table, and each upsert of the main job would pay |
| Tell an opt-out by the shape of its rule, or by its having no source | `no_ads` and `religion` can have the same rule, and an opt-out's route has a source |
| Leave out only rows with a listed category | Sound and simple, but a row that was secret from its insert would block too |
| **A row's label keeps its rises in order, and the policy lists the opt-outs** | Chosen |

A stored label was a sorted set of parts, and `-` is the empty part. A rise now appends `-` and its new parts, so older guards read the same
label, and there is no new column or write. The mode already counts each distinct text in range. For one that it leaves out, it carries all
that the row gained until it went out of sight, less the opt-outs. A tombstone keeps the text, so hiding a row and then deleting it tells nothing either.
The same rule closed another way: a secret insert and delete of a key hid a later open insert of it.

The two worlds then showed its twin, as a block in one world alone: a secret row that is still there hides a later open upsert. So an upsert
whose writer lacks a part of the row's first label makes all of that a rise. I first kept the parts that both had, which blocks less, but that
needs a function with a loop. It added 24 to 64 µs to an update of 115 to 130, and nearly every upsert of a loaded row would have paid it.

Rises from before this change are not known, and count as the row's first label.

## What stays

After a loop of deletes by key, a lookup of a survivor has no label. A reader without the secret is blocked on each of the others, but a carrier that
forwards what it finds is not. The only sound cures are to refuse every write under a label to a row that lacks it, or to give the whole table the label
of every zone that writes to it. Both end row labels: one member with an opt-out who deletes a post would close the table to ads.
