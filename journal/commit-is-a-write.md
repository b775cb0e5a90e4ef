# The end of a transaction is a write

## The problem

A program inserts a member into an audience table while its zone is public, reads the member's faith, and commits only for quakers.
The rows were labelled when they were written, so ads read exactly the quakers. The manual listed this as a limit. A rollback tells the same
from the other side: the keys that are absent are the others.

Checking the zone at commit closes it for a table with purposes. In a carrier table the rows themselves must rise, and after a rollback
there is no row to raise. And a transaction whose zone has not risen must pay nothing.

## Finding the rows again

Only the last was built. The others were weighed on paper.

| Option | Why not, or why |
| --- | --- |
| Raise the whole table's floor | One ordinary transaction would close the table to ads for good |
| Refuse a commit after any rise | The count of an `UPDATE` is a read, so two updates and a commit would fail |
| Find the rows by `xmin` | A scan of the whole table, and nothing to find after a rollback |
| Keep each statement's parameters, and use its key range | An insert with a generated key and an update by another column have none |
| Return `ctid` | A rollback brings back the old version at another place, and an absent row has none |
| **Return each row's key** | The statement already returns each row's label, so it is one more column and no round trip |

Only a transaction that the caller ends returns keys. A statement in auto-commit mode, and so the main job, runs the same SQL as before.

Two details came from the driver and the server. pgjdbc pipelines a batch only if it can bound the size of each result, which it can for
`varchar(n)` and not for `text`. So a batch's keys are cut at 250 characters, and a longer one makes a commit after a rise fail. And `RETURNING`
cannot see a key that the statement changed, so the `SET` clause leaves it in a setting that lasts for the transaction.

## What a rollback carries

If a table may not hold the label, the commit would have been blocked. The outcome is then a rollback whatever the secret is, so nothing is
recorded. Raising that table instead would have closed it to its own readers.

After a failed statement nothing can save the rows, so they take the label from before it. With the error's own label, which is the table's
high-water label, each duplicate key or deadlock would have left that on every row of its transaction.

The labels follow the rollback in a transaction of their own, since nothing written inside it survives. If the process or the database dies between the two,
the rows are as after any crash.

## A write's own count

I wanted to exempt it: `UPDATE ... WHERE email = ?` takes the table's high-water label, and its commit now gives that to the row. Two existing tests
failed on exactly this, one for batches and one that undid its probes by rollback. But the exemption is unsound twice. The count of one row can decide the fate of
another. Worse, once the count has raised the zone to religion, a later read of a faith raises nothing, and the first example would pass unseen. So the count
is carried, and the manual names the ways round: upserts, and batches in auto-commit mode.

## Knowing that a loan has ended

A pooled connection kept its reader and its permitted-rows mode. HikariCP 7.1 calls `endRequest` only if a system property is set. It always calls
`clearWarnings`, but so may a borrower, and to drop a reader then would be a leak. Tying the settings to a zone misses a second loan in the same request.
So the guard looks at the stack for a `close` of some `Connection`, and only on a connection that has something to reset.
