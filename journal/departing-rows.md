# Rows that go or move past the guard

**The problem.** A range query reads its rows, and then their labels on a newer snapshot. That is sound only if each row that goes leaves its label behind. Operators, erasures and unguarded clients left none.

| Option | Why not |
| --- | --- |
| Read the labels on both snapshots | Every range query would pay for a rare event |
| Raise the table's floor at each such delete | One erasure would close a mixed table to ads |
| Change the stamp | A transaction that has its locks keeps its plans, and would miss it |
| One tombstone for all keys with the same first column | Every later row there would take its label |

So a trigger leaves the same tombstone as a guard would, for rows whose label says more than every read carries. That needs the filing of keys in SQL as well as in Java. A test compares the two over 15 types, alone and in a compound key.
Each such row costs a dynamic statement. Guards' deletes now evaluate the trigger's condition for each row. The latter was not timed.
An independent tester (a model) timed the former once, on a busy machine: deleting 20,000 labelled rows past the guard went from 0.1 s to 9.6 s, and updating them from 0.7 s to 9.4 s. The statement's text is since worked out once for all rows.

**Erasures** must leave no tombstone. They now work in two steps: the first deletes the rows and lists their tombstones in `pmesh.erasing`, and the second removes those once the table's earlier readers have ended.
If a dump holds the table for over 20 s, the rows are gone, the command fails, and the next erasure ends the work. Rows with no label of their own need no wait.
The first try locked the table, which [stopped standbys](bugs/erasure-stops-standby.md).

**Moves between partitions** are a delete and an insert, and the insert's trigger could not tell a moved row from a copy of another table's, or from a value that slid into the label's column.
Keeping any label that the high-water label covers fails for labels that name members, as that has no names. A trigger before the delete now passes the label on in a setting. One before updates would have made every guarded update lock its rows twice.
