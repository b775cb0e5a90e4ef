# open-table-writes-crawl

**Found by** an independent tester (a model).

**How it showed.** On an open table, an unguarded `UPDATE` of 20,000 labelled rows took 9.4 s and a `DELETE` 9.6 s, where they had taken 0.7 and 0.1 s.

**Cause.** Each row's trigger read the catalog twice, to learn how its tombstone is filed.

**Fix.** That text is kept for the statement.

**Cost.** In one run at a load of 43, both took 2.1 s. Public rows took 1.1 and 0.3 s. The rest is the tombstone that each labelled row now leaves.

**Test.** None, as it is a matter of time. `DepartingRowsTest` has the tombstones.
