# One planner for every statement

## The problem

The guard had six ways to run a write: in a transaction, committing by itself, as a driver's batch, as one statement over arrays, around triggers, and through a pipe. Each arranged the same duties, and the pipe's restated the others' preconditions.
Every new rule had to be added to each, and [past leaks](one-statement.md) came from one that was forgotten. Listing the duties path by path found one more: [a batch did not label its transaction's locks](bugs/batch-skips-held-locks.md).

## The design

| Package | Does | May not, by `GuardLayersTest` |
| --- | --- | --- |
| `guard.plan` | `Planner` turns a statement's plan, its entries, the policy and the connection's mode into `Steps` | Send SQL, or ask the enforcer |
| `guard.check` | Asks the enforcer for verdicts | Send SQL |
| `guard` | `Run` performs each step. `QuerySender`, `WriteSender` and `PipedRun` carry the SQL | Ask for a verdict itself |

- **One order.** `Step` is an enum, and its order is the order for all statements. The planner only chooses. Five wrappers that each opened a transaction around the next became steps before and after one send.
- **A fast path cannot forget a step.** A write commits by itself only if each of its steps says that it can do without a transaction. A new step says no. The record of copies, which had just been written for one of the six paths, reached all by one line.
- **A pipe restates nothing.** It performs the same steps with no connection. A step asks for one only to wait or to record a block, and that hands the statement to the pool.
- **One SQL writer and one answer.** `WriteSql` prints every form of a write in one of two layouts, and each is read into an `Answer`.

Steps are worked out for each run, and not cached. They are some thirty tests into a bit set, while a cache would need the policy, the mode and the values in its key.

`CREATE TABLE AS`, reads of permitted rows and untraced statements are still ways of their own, which share only the steps before and after.

## A batch keeps a member for each entry

An entry has the members of the zone that added it. Its label, and the member whose rows it may update unmarked, go along as two more arrays if they differ among the entries.

Categories stay joined. A batch is atomic, so a secret in one entry can make it fail, and that decides whether the others' rows exist.
The zone that runs the batch holds the entries' members as it does those of a count: they can stop it, but do not go into its later rows. An error can quote any entry, and so gives it all.

A sub-zone starts with its outer zone's whole label, and takes that for read. So the entries of a second batch in the same outer zone are marked. That is safe, and is for the zones to mend.

## Parameters are encoded by the driver

The guard had 430 lines that copied mutable values and guessed the type that the driver would declare. It now lets the driver encode an unusual value when it is set, and keeps the type and the bytes. That reads one protected field of the driver's.
So the guard judges what the server gets, and batches with times or JSON run as one statement. They went entry by entry, which for an insert into a table with purposes was a round trip each.

## A statement is told only of its own members

If each filtered table's member column is bounded, the guard looks those keys up and sends the admitted ones. All others are left out, so a wrong bound could lose rows but never show one.
Whether to try without the list needs only the number of withdrawals, which the sets now keep. An aggregate over a whole table still sends them all: that needs the choices in the database.

## Figures

From `ConsentThroughput`: one connection, 3 million withdrawals and 100 more a second, three alternating runs on a noisy machine. Medians, each second.

| | Before | After | After, with no consent or no withdrawals |
| --- | --- | --- | --- |
| Upserts, each added in its member's zone | 1,400 | 20,600 | 47,200 |
| Queries of a range of members | 3.7 | 581 | 475 |
| Totals of such a range | 1.3 | 550 | 449 |

The goal for upserts was 0.8 of the rate with no consent, and the three runs gave 0.32, 0.67 and 0.35.
Without consent, a lookup, insert or upsert takes 2 to 4 µs more of the client's 50, by thread time with both versions running at once.

## What went wrong

- The guard was to end smaller. It has 12,560 lines of code, as it had before the planner, and 12,120 at the last release, which had no record of copies.
- I expected the planner alone to save 400 lines. It added 100: a duty is now named three times, in the enum, the planner and the switch, and that costs about what the copies did.
- A batch of one entry now commits by itself. `CombinationsTest` had used one to get a transaction, and uses two rows instead.
- One hashed id in 64 has the top bits of a padded number. A second try left out only its "unpadded" key, so the row came again, and under `LIMIT` the result was short. It sends both.
- Two caches by plan became weak maps, to keep the planner pure. That tripled the cost of a cached check, and only a benchmark showed it. They are fields of the plan again.
- The release undid a combined batch in auto-commit mode by rolling back, and the one sender does so with a savepoint. Under `autosave=always` that failed, with no label, just when an entry met no row: a leak that an independent tester found within the hour. No test had crossed the driver's settings with a batch that gives way; `DriverSettingsTest` now does.
