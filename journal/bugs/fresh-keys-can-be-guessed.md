# fresh-keys-can-be-guessed

**Found by** an independent tester (a model). It is what the fix of [free-keys-not-seen](free-keys-not-seen.md) left. Open: no fix was tried, for lack of time to test one.

**How it shows.** The key is `(day DEFAULT current_date, id, n serial)`, or `(day DEFAULT clock_timestamp()::date, id)`. After an insert of all but the Quakers,
ads looks a member up by day and id. A Quaker gives no row, in public, and anybody else a block.

**Cause.** `key-defaults.sql` takes each volatile default for one that nobody can guess, and `InsertedRows` then takes the whole key for such. But a reader can ask by the leading columns.

**A possible fix.** Exempt a key only if its first column is a bare `nextval` or a random UUID.

**Test.** `FreeKeysTest.leadingKeyColumnsHaveTheLabelThoughALaterOneIsFromASequence` is expected to fail.
