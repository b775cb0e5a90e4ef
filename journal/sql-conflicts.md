# What a conflict tells, and the label of a lock

**Problem.** A deadlock, a failure to serialize and a lock that is not free depend on other transactions. They carried the
high-water labels of the failing statement's tables, and at commit those of the written tables only. I wrote 13 cases on
PostgreSQL 15, and all failed on that code. They show three ways to learn a forbidden fact:

- The loser only *read* the table that the winner wrote under religion. It can fail at commit or at any later statement.
- A zone with religion locks a public row, or reads it serializably, and writes nothing. No high-water label rises.
- A religious insert into a child table locks its parent's row through the foreign key.

**The first** needed only memory: a transaction keeps the tables and columns of all its statements.

**The second** needed a label for a lock. I built only the last of these.

| Option | Why not |
| --- | --- |
| Refuse `NOWAIT` | Deadlocks and failures to serialize tell the same, and cannot be refused |
| Raise the high-water label, as a write does | One `FOR UPDATE` by matchmaking would close the table's scans to ads for good, and a table for ads could not be locked by it at all |
| Publish the label in an advisory lock | It is gone when the holder ends, and a serializable winner has always ended |
| Keep it in the control plane | Every conflict would call the roots, and no lock outlives a restore |
| A second label for each table, which only conflicts carry | Chosen |

It is stored among the tombstones under the negated id of the table. That is not pretty, but guards may already write
there, the function that joins labels is there, and the released guard never looks at such a row. So no database needs
a migration. Guards cache it, so only a table's first lock under a stricter label costs anything, except that a locking
or serializable statement over several tables first asks for its inputs' labels.

**The third** is worked out when the error happens. It adds the sources of the key's own columns only. With all columns
of the tied tables, as a broken foreign key has, one forbidden column in any child would turn every deadlock on its parent
into a block.

**Still open.** A cycle can pass through tables that the loser never used. One label for the whole database would cover
that, and would block every conflict for ads after the first religious write anywhere. A wait is timing.
