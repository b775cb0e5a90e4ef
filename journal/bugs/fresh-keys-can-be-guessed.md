# fresh-keys-can-be-guessed

**Found by** an independent tester (a model). It is what the fix of [free-keys-not-seen](free-keys-not-seen.md) left.

**How it showed.** The key is `(day DEFAULT current_date, id, n serial)`, or `(day DEFAULT clock_timestamp()::date, id)`. After an insert of all but the Quakers,
ads looks a member up by day and id. A Quaker gives no row, in public, and anybody else a block.

**Cause.** Each volatile default counted as one that nobody can guess, and one such column exempted the whole key. But a reader can ask by the leading columns.
`VALUES ... ON CONFLICT` on another index made the same two mistakes.

**Fix.** Only the first key column can exempt a key, and `Freshness` names the expressions that do: a random UUID or `nextval`, under casts and prefixes. Any other volatile
value could be any value, and is not computed again.

**Wrong guess.** That a sequence in the first column is always enough. With the key `(n serial, id)`, a reader tries each `n` with a member's id. So a query that gives
a later key column labels the free keys too. For a row of `VALUES` that meets another, the missing number remains a gap in a sequence, as in [K22](K22.md).

A first version took each key column without a default for an identity column, so inserts that could only fail labelled free keys. `TwoWorldsTest` caught that: too few of ads' statements were answered.

**Cost.** Such inserts now label free keys, and so later rows. That includes keys from the clock or from a generator of the user's own, of which the guard knows nothing.
Keys that are only a serial, an identity or a random UUID are as before. Tidewell's tables and the promise check's have a given `bigint` as their key, which this does not touch.

**Test.** In `FreeKeysTest`: `leadingKeyColumnsHaveTheLabelThoughALaterOneIsFromASequence`, the former expected failure, `keysUnderAVolatileDefaultThatCanBeGuessedHaveTheLabel` and
`firstValueOfARowThatMeetsASecretOneElsewhereHasItsLabel`. `freshKeysLeaveLaterRowsOpen` and `insertThatLacksAKeyColumnLabelsNoKeys` have what must stay open.
