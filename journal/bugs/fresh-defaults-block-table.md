# fresh-defaults-block-table (partly open)

**Found by** an independent tester (a model), in the fix for [fresh-keys-can-be-guessed](fresh-keys-can-be-guessed.md).

**How it shows.** A key's default is `gen_random_uuid()::varchar(36)`, `md5(random()::text || clock_timestamp()::text)::uuid` or `'INV-' || lpad(nextval('s')::text, 6, '0')`, and one row has `religion`.
After one `INSERT ... VALUES ... ON CONFLICT (mail) DO NOTHING`, ads is blocked from later public rows.

**Cause.** `Freshness` knew none of them, so each could give any key, and all free keys took the label.

**Fix.** It knows the first two, as whole expressions only. A length is not safe in general: a prefix can use it up, and leave a constant.

**Still open.** A sequence under `lpad` or `to_char`. `lpad` cuts what is too long, so with a width of 1 the values 100 to 199 all give the key `1`, which a reader can ask for.
It is safe only while the sequence fits the width, which the expression does not say. The earlier fix stays, since it ended a leak.

**A fix that was undone.** In 82a58f85 the guard asked the server whether the sequence fitted its digits, before the insert and after it. An independent tester (a model) found two new bugs in that.
After `setval(s, 500, false)` or `RESTART 500` the server tells no last value, so the sequence seemed to fit, and a secret `INSERT ... SELECT` left its key public. So did a `CYCLE` that wrapped within one insert (padded-sequence-wrongly-fits).
And with 25,000 sequences an upsert took 64 to 72 ms for 5 (padded-sequence-check-scans-catalog). A leak is worse than the needless block, so the commit is reverted.

**Test.** In `FreeKeysTest`: two more cases of `freshKeysLeaveLaterRowsOpen`, and `keysUnderADefaultThatIsCutShortHaveTheLabel` for what must keep its label. `paddedSequenceLeavesLaterRowsOpen` is expected to fail.
