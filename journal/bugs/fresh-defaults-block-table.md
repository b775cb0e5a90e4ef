# fresh-defaults-block-table

**Found by** an independent tester (a model), in the fix for [fresh-keys-can-be-guessed](fresh-keys-can-be-guessed.md).

**How it showed.** A key's default is `gen_random_uuid()::varchar(36)`, `md5(random()::text || clock_timestamp()::text)::uuid` or `'INV-' || lpad(nextval('s')::text, 6, '0')`, and one row has `religion`.
After one `INSERT ... VALUES ... ON CONFLICT (mail) DO NOTHING`, ads is blocked from later public rows.

**Cause.** `Freshness` knew none of them, so each could give any key, and all free keys took the label.

**Fix.** It knows the first two, as whole expressions only. A length is not safe in general: a prefix can use it up, and leave a constant.

A sequence that `lpad` or `to_char` pads with zeros is safe only while it fits the width, which the expression does not say: with a width of 1, the values 100 to 199 all give the key `1`.
So the analysis names the sequence and the digits, and the guard asks the server whether they fit, before the insert and again after it. While they do, it counts as a plain sequence.

**Cost.** Up to three more queries for such an insert, if it would have labelled free keys. Not measured. The insert that outgrows the digits commits its label after it has run, and not before.
Which insert that is depends on the sequence's position, which has no label: see [K22](K22.md).

**Limit.** Other formats, padding that is written in the statement, and a generator of the user's own still count as giving any key, as the guard cannot tell what they give.

**Test.** In `FreeKeysTest`: `paddedSequenceLeavesLaterRowsOpen`, the former expected failure, and two more cases of `freshKeysLeaveLaterRowsOpen`. For what must keep its label:
`keysUnderADefaultThatIsCutShortHaveTheLabel`, `keysHaveTheLabelOnceAnInsertOutgrowsThePadding` and `keyThatAQueryGivesAfterAPaddedSequenceHasTheLabel`.
