# An erasure follows copies

## The problem

An erasure searched only the tables under `subjects`. An independent tester (a model) made a copy through the query engine, erased a member with exit code 0, and read her faith from the copy.
Only the chosen options were built. The others were argued, and have no numbers.

## Where the record lives

| Option | Against |
| --- | --- |
| The audit's counts of flows | They name no columns, come late, and can have gaps |
| The control plane's registry | It never deletes, and holds 40 MB: a thousand copies a night fill it within a year. A table's key is used again after a drop, so an old record could have deleted rows of an unrelated table |
| Comments on the copy's columns | A guard owns a table only while it makes it, so `INSERT ... SELECT` could leave none |
| **A table in the schema `pmesh`** | A new format |

The record is written in the copy's own transaction. So it goes back with a restore, and a copy that was rolled back makes no rows deletable.
Format 7 only adds that table and one function, and `installation.version` stays 6. So the migration takes no lock on a table of the user's, and earlier guards run on.

## What is recorded

The first plan was to record "this column names the member". That needs the policy of the moment, and each guard would have to read the records of a copy's sources.
A record now says only which columns were copied unchanged, and the erasure works out the rest under the policy in force. A table that is listed later is then followed too.

The analysis already tied a written column to a scan, for the marks of consent. It did so only for one plain `SELECT` with no window, which misses most of what pipeline tools send.
`ColumnLineage` follows columns through subqueries, views, `WITH` and set operations. Its ties are kept apart from the others, so no mark has changed.

## When rows may be deleted

A wrong delete is a loss, and a table can keep the ids of members and of products in one column. So a column counts only if a client made the table, and every copy into it agrees. At first the making alone decided, and a city that was copied in later went with the member of its number. Every arm of a set operation must give members' ids.
An operator's table is never guessed at: the erasure fails, and names it.

A rank or a count takes no value from other rows, so such a copy is clean once her row has gone. Any other window function, a second use of a `WITH` query, or an untied scan may have put her values in another's row.

## What no record shows

Copies by earlier releases, by operators, and through a client have no record. They do have labels, and data with a category and no entry has unknown members everywhere else in the mesh. So such a table fails an erasure until it is listed.
A copy with no record and no category is still missed.

A topic cannot be searched at all: its readers skip her records, which they can tell only by an entry. So each topic with no entry fails an erasure if the audit has counted a category going in or out. Counts come some seconds late.

To tell a copy made after her erasure from one made before would need state for each member and copy. So a copy that cannot be searched fails every erasure while it has rows.

A join on the columns of two subqueries is not seen as a tie. Her rows go, and the erasure fails needlessly.
