# write-does-not-raise

**Found by** an independent tester (a model).

**How it showed.** A public request wrote an email to a column with the source `contact`, and then to an outbox row, from which analytics read it.

**Cause.** A source labelled only reads. The policy said that the value was contact data, and the zone that held it never learnt so.

**Fix.** An `INSERT` or `UPDATE` raises its zone by the sources of the columns that it sets, and by the table's, which speaks for each column. It does so after the call, whatever the outcome.
Raising before it would give the whole row the label of one column, and so close a member's city to ads whenever the faith is set. For the same reason, a batch raises its zone only where its text changes.

**What failed.** At first every named column counted. Hibernate names them all, so the Spring example closed a new member with no faith to ads. A null now counts as no value.

**Cost.** A zone's second such statement gives its whole rows the label. At first [a commit did so too](commit-closes-own-row.md). A client of the query engine can no longer write a column that it may not read, since the count carries the label.

The main job's writers already hold their tables' sources, and its checker counts a written table as touched. A run of the evening peak with 2,996 requests had 752 blocks, none of them needless.

**Left.** A value that left the zone before the write, outside its transaction, has no label. Only a source for the route can cover that.

**Test.** `GivenValuesTest`.
