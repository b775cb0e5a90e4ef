# Erasing many members over many tables

**Problem.** One member took 207 s over 25,000 tables, and each was a run of its own. The goal is 1,000 members in five minutes.

| Cost | Cure |
| --- | --- |
| Every statement named one member | Each names all of them, so a table is read once |
| One transaction locked every table and index | 250 tables share one. `ErasureGroups` puts a table after those that refer to it, and with all that its triggers and cascades write |
| Each table's shape was read alone, and again for each table that had rows | They are read 250 at a time, and the search for copies shares them |
| One look at `pg_locks` for each table | One for all |
| A connection to the audit for each table | One for each transaction |
| Tombstones were looked for in every table, and all were counted again | Only where there are rows or tombstones, unless a trigger or cascade may have written others |

Grouping the tables that foreign keys connect would have been simpler. But one table of members that all refer to makes a single group, so the groups follow the keys' direction.

**Not built: deleting through a foreign key into a table with no entry.** The key does not say whose a row is: an order's lines are hers, and a product that she added is not. That needs a word in the policy, and a meaning for guards.
Her records in topics and keyed state are as before.

## Figures

