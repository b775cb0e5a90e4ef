# Two worlds: a generator in place of another reading

## Problem

Each fresh reading of the SQL rules found leaks, and the random tests found none of them. They had one schema, integer and text
keys, one setter and one connection. So the next leak would also have waited for a reader.

## What is compared

Two databases differ only in secrets, and whatever is open in both must be equal. The choices:

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Who judges what is secret | The guard: an answer is open unless it was blocked or raised its zone | A model of the labels, which would share the guard's mistakes |
| Are the same keys secret in both? | In one seed of eight. Otherwise one world usually has no secret write at all | Always: a lost tombstone then gives an answer in one world and a block in the other, which is allowed |
| A write that is blocked in one world | Undone in both. One in auto-commit mode is first tried in a transaction | Only transactions, which would skip the one-trip and combined paths |
| Two errors that differ | Sort all tables alike and run again | Comparing only their codes, which misses a quoted secret |
| Which functions to call | The guard is asked about each name in the catalogue, and refused ones are tried seldom | Reading its list, which would never try what the list forgot |

## Finding the past leaks again

I took 30 fixes out of d6bc6f4, one edit each, from all the leaks in the journal that a flow between cells can show. That leaves out the
column that stayed classified, the census and the hidden column's name, and one that only closed a table. To save time most ran together,
and a seed that failed was then run with the one edit alone. Only that counts as found.

**The first generator found little.** It had four tables and 420 events a seed. Of the seven edits that I ran to the end, it missed four in 48,000 statements each. A table's high-water and lock labels only rise, so after its first secret write every conflict and scan is secret, rightly, and hides the fault.
A seed now has twelve tables, and uses each for 28 events: conflicts first, then one secret write, then questions about that key.

| Generator | Statements | Newly found |
| --- | --- | --- |
| Twelve tables | 71,000 | 13: computed error, row size, conflict's high-water label, lock label, `SKIP LOCKED`, locking stream, `EXPLAIN`, float parameter, set-returning function, domain default, `USING`, `DROP EXPRESSION`, renamed view |
| The same | 158,000 | 4: conflict's sources, generated key, wider key, copy of a view |
| With a burst of odd spellings and key joins after each secret write | about 350 seeds | 4: own writes in an old snapshot, float cast, merged `USING` column, join that ignores case |
| The same | 363,000 | none |

So it found **21 of 30**. The nine others:

| Missed | Why |
| --- | --- |
| `'now'` as a bound | The clock is not generated, since two runs could not be compared |
| `setObject(65537, SMALLINT)` | The setter is there, but the leak needs a range whose other end is that large |
| A conflict's tables that were only read | I believe that the lock label, which came with the same fix, covers every history of two transactions |
| `2 ^ 53`, a domain's literal, a `PGobject` of an unknown type | Generated, but each is one spelling among hundreds. Their kind was found through casts and `setDouble` |
| A range carried into `RETURNING`, a key made `USING INDEX`, a lock through a foreign key | Each needs four or five choices to agree. The first showed once with the other edits in place, and not alone |

Of the four leaks that were still in d6bc6f4, the first runs found two: the `IMMUTABLE` function in a generated column, and the default that
calls `query_to_xml`. The domain inside a composite and `money / money` can be generated, and did not come up. Whole kinds are found quickly,
and one rare spelling of a kind is not. That is a reason to narrow labels from a short list.

## What it found new

| Finding | Kind | Now |
| --- | --- | --- |
| An error that could not be labelled, as when a column waits to be classified, came back as a plain error. A duplicate key then told of a secret row | Leak | Refused |
| `ADD COLUMN ... DEFAULT f()` filled the rows with what `f` had read, after the new list of functions had only stopped writes | Leak | The column is refused |
| Raising a row's label rechecks constraints. On a row that breaks one added as `NOT VALID`, a valid write failed. By reading: after a rollback the row also stayed without its label | Error, and a leak | The table takes the label |
| A quoted number too large for a joined key, also through `USING` | Error | Read as `int8` |
| A collation of one's own was not found | Error | Found |
| `IS NORMALIZED`, `like(a, b)` and `overlaps(...)` | False syntax errors | Traced or refused by name |
| Which of two functions a refusal named followed the catalog's order | Unstable text | Sorted |
| A refusal for an extension's type came from the cache, and outlasted a migration to `text` | Needless refusal | Checked with the server |
| The error for a row that is too large for an index gave its place on disk, which differed between the worlds | An unlabelled count of row versions | The detail of that error is left out, since after the long runs |
| A key deleted openly, and then inserted and deleted in secret, blocks permitted rows | Needless block | Open. The seeds with equal secrets avoid that order |

It also caught my own first fix for the constraints within two minutes: that set a savepoint where a write had already committed by itself.

## Wrong guesses

- **An idle write is harmless.** To make a table count as secret in both worlds I sent `UPDATE ... WHERE false`. That closes the table to
  the permitted-rows mode, so hardly any answer with omitted rows was compared, and nothing said so. A run now has a floor on that count.
- **Plain PostgreSQL has one answer.** Where the clocks change, two local times equal one instant, and a join or an index on two columns gave
  different rows under different plans. The generator avoids those two shapes. The twin also kept a parameter's type from an earlier schema, and is now never prepared.
- **A write that is secret in both worlds can stand.** Not if it moves a row: one world's row arrives at a key that the other never names.
  That is a [limit](../docs/jdbc.md#limits) of the guard, and such writes are undone.
- **It would take 2 ms a statement.** It takes about 10 ms of CPU on a busy machine. Each runs in up to four databases, a write twice, and after each
  change of the schema every guard opens a TLS connection and looks its tables up again.

## The first long runs

Both ran at once on the guard of 012ab3e, with ten threads each on a shared 32-core AMD EPYC, and took 20 minutes.

| PostgreSQL | Seeds | Statements | Answered | Failed | Blocked | Refused | Open in both worlds | Failed seeds |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 14.23, built without ICU | 10001 to 11150 | 1,025,353 | 54.5% | 2.8% | 28.7% | 13.5% | 356,100 | 0 |
| 18.6 | 20001 to 21150 | 1,026,076 | 53.7% | 2.7% | 28.7% | 14.3% | 348,765 | 1 |

The one failure, seed 20308, is the row's place on disk from the table above. It did not recur when that seed ran alone. The shares of blocks and
refusals are high on purpose, since most statements aim at a secret and some tables have functions that read one.

## The clean runs

After the stricter comparison of answers with omitted rows, a run on 18.6 had failed 20 seeds, all after each thread's first database. In each, one reader's zone had gained the
secret. The likely cause was the test's audit, whose future was made by a task that had been in a secret zone. With that mended, the same seeds as above ran on the guard of "Block permitted
rows that a secret hid, and speed up the guard's slow paths". Each version had three machines of 8 cores, so each thread had about 48 seeds, and two databases.

| PostgreSQL | Statements | Answered | Failed | Blocked | Refused | Open in both worlds | Of those, with omissions | Failed seeds |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 14.23 | 1,025,352 | 54.4% | 2.7% | 28.8% | 13.5% | 358,598 | 20,368 | 0 |
| 18.6 | 1,026,928 | 53.5% | 2.7% | 28.9% | 14.3% | 351,576 | 20,127 | 0 |

The oracle is stricter than before. Permitted rows must now be equal in both worlds also where other keys are secret, since [a secret that hides a row](rows-left-alone.md) blocks. In the seeds with equal
secrets the policy calls the secret an opt-out. Without that, answers with omissions fell from 1.9% of all to 0.4%.

**Two wrong turns.** My first copy of the class path had renamed the folder `test-classes`. The agent then took the test for part of the mesh, and gave its futures no labels, so two million clean statements said nothing
about that cause. I noticed because `TwoWorldsTest` failed its floors where the copy passed. And that failure was itself a future: a worker that waited for its own change of policy took on the labels of all zones that it had left.

`adapters/jdbc/mutants` ran all its 31 cases at 200 seeds on 18.6, and caught 27: 18 by seed 14, and the last at seed 153. Four of those showed only as a wrong answer or a needless error.
It missed `key-parameter`, `key-join`, `key-generated` and `row-column-sources`. The case `row-copy` had to change: with only the first reading of a copy's inputs taken out, the second now [labels the rows](sql-slow-paths.md) rightly.

## Later runs

Seeds 1001 to 1450 ran on PostgreSQL 15 at d92f8ed3, in nine ranges of 50: 415,663 statements, and no failed seed. Ads had 34.1% to 36.8% of its statements answered, so four of the ranges fell short of the floor of 35%, and exited with 1.
The cause was not looked for. The floor holds for the seeds that `TwoWorldsTest` runs.

21 of the 34 mutants ran there, with 40 seeds each, and 18 were caught, `key-generated` only as a needless error. The other three fail a test of their own: `schema-check` in `SchemaListTest`, `schema-domain` in `PureFunctionsTest`, and `row-copy` in `FlowCountsTest`.
`key-join` was cut off uncaught, and `row-column-sources` did not run. The remaining eleven had been caught some commits earlier.

`AnalyzerTest` had passed without the rules of `key-join`, `key-outer-join`, `key-negation`, `omit-negation` and `omit-outer-join`. It now fails for each.
