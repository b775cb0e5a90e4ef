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

One run each with `consent erase --file`, in one database whose tables have 100 rows, on 19 cores with a load of over 100.

| Members | Tables | Of those with their rows | Time |
| --- | --- | --- | --- |
| 1,000 | 2,500 | 250 | 46 s, while the shapes were still read three times, and a sampler ran |
| 1,000 | 10,000 | All | 160 s, and 35 s of the command's CPU |

25,000 tables were not tried: enrolling each further 2,500 took longer, from 1 to over 3 minutes. In proportion they would take 400 s at that load, so the goal is not shown. Databases are still visited one after another.
