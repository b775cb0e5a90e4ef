# inserted-totals-unreadable

**Found by** an independent tester (a model).

**How it shows.** A total that `INSERT` puts into a table of `aggregates` reaches no purpose with consent. `CREATE TABLE AS` works.

**Cause.** A written row keeps no screening, so its members are unknown.

**Why it is open.** None of these was built.

| Option | Against |
| --- | --- |
| Keep the screening in each row | It has the time of the read, so each update of a total would lengthen its label for good |
| Round that time | The high-water label must then keep it too, through the registry and restores. One write of unknown members closes all scans again |
| Keep it only in rows that a plain `INSERT` makes, and have a scan read the live rows' labels in its own snapshot | An insert whose keys come from its groups raises the table's floor, as do triggers and `MERGE`, and a floor has no screening. A key that is used again takes its tombstone's time |
| Trust a table whose own purpose needs consent | Nothing would enforce `max_age` |

**Test.** `MembersOpenBugsTest.aTotalThatIsInsertedIntoATableOfAggregatesCanBeRead`, expected to fail.
