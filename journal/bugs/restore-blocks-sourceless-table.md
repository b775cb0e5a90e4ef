# A restored table with no source is blocked (open)

**Found by** an independent tester (a model).

**How it showed.** A table that only guards had filled needed no entry in `sources`. It was restored singly, or an earlier dump was restored over its database. After `pmesh sql enrol`, even a carrier was blocked from it. Nothing leaked.

**Cause.** `pmesh.enrol` has any table with rows read under its source, also if every row has a label.

**No fix was tried.** Trusting the rows' labels would open a superuser's `CREATE TABLE ... AS SELECT *`, which has those labels and lacks its columns' sources. The comment on `pmesh_label` would have to say that only guards filled the table, which changes a stored format.

**Test.** `RestoredTablesTest.aTableThatOnlyGuardsFilledNeedsNoSourceAfterARestore` is expected to fail.
