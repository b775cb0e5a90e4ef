# A table lost its label on the way to another database

Also upgraded-table-has-no-passport. Found by an independent tester (a model).

**How it showed.** The survivors of a labelled delete became public when their table was moved a second time, or once if release 0.1 had enrolled it.

**Cause.** The comment on `pmesh_label` named only the last database, under which nothing was registered. An upgrade wrote that comment only for renamed tables.

**Fix.** The comment lists every database that the table has been in. `sql enrol` writes it where it is missing. A table that comes with labels and no comment, as from an older dump, gets the labels of its namesakes in all databases.

**Not taken.** Registering the inherited label under the new database is a second step, which an interruption would lose.

**Cost.** Enrolling a table with no comment lists the labels of all databases, and may label it too high.

**Test.** `RestoredTablesTest.aTableFromAnotherDatabaseGetsWhatTheControlPlaneKnowsOfIt` and `enrolmentGivesATableTheCommentAndTheTriggerThatItLacks`. Each case failed with its part of the fix taken out. The finder's scripts now pass.
