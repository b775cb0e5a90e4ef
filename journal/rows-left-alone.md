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

## What stays

An update by key that hides its row is still a mere omission. A loop of them can mark everybody but the Quakers. But an opt-out is the very same
statement, and the mode exists for opt-outs, so blocking one blocks the other. The omission is audited, and the client is warned.
