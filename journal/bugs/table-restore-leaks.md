# A restore of single tables let ads read religion

Found by an independent tester (a model).

**How it showed.** After `pg_dump -t`, `pg_restore --clean` and `sql enrol`, a renamed column, the survivors of a labelled delete and a row that rose after the dump were all public. `vouch --rolled-back` changed nothing.

**Cause.** Dropping a table deleted all that the schema `pmesh` knew of it, and enrolment trusted the labels that it found. `--rolled-back` only kept a doubt that was there already.

**Fix.** A drop moves the table's names and labels to `pmesh.absent`. In the transaction that enrols a table with rows or a label column, `pmesh.inherit` floors it at what all its namesakes have held, live ones too. Former names also travel in a comment on `pmesh_label`, so they survive the loss of the schema. `sql enrol` first copies the control plane's labels for the waiting tables into `pmesh.absent`. `--rolled-back` always distrusts the rows.

**What was wrong on the way.** The obvious fix, to have enrolment ask the control plane, leaves out `Enrolment.enrol(connection, name)`, which Flyway's hook calls with no control plane. Having guards settle new tables was dropped too: earlier guards would not. A function that took a row of `pmesh.tables` was rewritten, as it would have kept `pg_restore --clean` of an earlier dump from dropping that table.

**Cost.** A table that an operator drops, makes again and fills before enrolling it inherits the old label, since a dump from before enrolment looks the same. The schema gains a table, an index and a trigger.

**Test.** `RestoredTablesTest`. With the inheritance taken out of enrolment, its tests of single tables found no block, and so did that of `--rolled-back` without its change.
