# writer-mixes-senders

**Found by** an independent tester (a model), by reading.

**How it showed.** With a subquery in the writer's statement, two members' batches that had waited together marked each other's rows for good, so that her withdrawal hid his row. With an `UPDATE`, a public sender's zone gained the category of a row that another batch had changed. Neither happened on a fast database.

**Cause.** The writer took every statement to be one whose entries the guard keeps apart, and gave each sender all that the statement had learnt.

**Fix.** The zone of a shared statement says that it is one (`SharedBatch`). The guard runs it only as a write that reads nothing, and otherwise refuses it before any change, so each batch goes by itself. Asking the plan beforehand was not taken: it depends on the values' types, and a migration can come between.

**Cost.** Updates, deletes and `DO NOTHING` no longer share statements. Inserts and upserts do.

**Test.** `BatchWriterTest.aStatementThatReadsGivesNoBatchAnothersMember` and `anUpdateGivesNoSenderTheLabelOfAnothersRow`.
