# indirect-copy-follows-other-member

**Found by** the developers, as what [copy-follows-other-member](copy-follows-other-member.md) left.

**How it showed.** `MERGE`, a write inside `WITH` or a trigger put her name into his row, and it reached ads after her withdrawal. So did her row after `ON DELETE SET NULL` had freed it and he had been given it.

**Cause.** The guard labels such writes by table, and a mark belongs on rows.

**Fix.** Before the statement, the guard works out whose data may go in: its zone's members, those of its scans, and those of the rows that its triggers read.
The mesh's own triggers, which are on for these statements anyway, then mark each written row of anybody else, and each row that changes hands.
A `BEFORE` trigger that fills its own row from other members' marks that row.

| Option | Against |
| --- | --- |
| Mark the table's floor | One history trigger would close its table to ads |
| Block such writes | An inbox that a trigger fills would stop working |
| Log each row in a setting, and decide afterwards | The setting is copied for each row, so a bulk write costs the square of its rows |
| Learn the source row from the order in which triggers fire | That depends on their names, and nothing of the mesh's runs before an update |
| Mark in the `BEFORE INSERT` trigger | `RETURNING` then shows a mark that the high-water label lacks, and the guard takes what it returns as covered |
| **Ties from the text, and a comparison for each row** | Only plain forms are seen as ties |

A trigger's code is read by words. It is tied where an insert gives the member's column `NEW`'s or `OLD`'s member, or a `WHERE` with only `AND` compares the two.
So a history trigger marks nothing, however many members the statement has. `MERGE` is tied if its `ON` and each insert use the source's member.

**Cost.** Two round trips for such a statement if it can mark, and one more update for each marked row. An untied statement over several members marks all that it writes, as does a trigger that passes the member through a variable.

**What is left.** Her data that has come back from a peer or an unstamped file, or that only decided a `count`, an `EXISTS` or a commit, has unknown members, and becomes the member's under whom it is stored.
[Unnamed requests' input](../others-data.md) looks the same, and to take it for a stranger's closes every row that they write. Statements that an observer runs untraced, and writes past the guard, mark nothing.
An erasure deletes no marked row: it is also its own member's data, and the mark does not say whose else.

**Test.** `IndirectCopiesTest`. The rest is in `MembersOpenBugsTest`, expected to fail.
