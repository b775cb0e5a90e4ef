# An earlier release's dump stopped half-way over an upgraded database

Found by an independent tester (a model).

**How it showed.** `pg_restore --clean -e` dropped the tables, and stopped at the schema `pmesh`. The dump itself is whole.

**Cause.** It does not drop the objects that the upgrade added.

**Fix.** It does not drop a new event trigger either. That one fires at the restore's `DROP SCHEMA pmesh`, and empties the schema if `pmesh.tables` has gone already. A dump that has the trigger drops it first.

**Wrong guess.** That PostgreSQL has no way to tie those objects to the schema's end. At first only the manual was changed.

**Cost.** A sixth event trigger.

**Test.** `RestoredTablesTest.aDumpOfAnEarlierReleaseRestoresOverTheDatabase`, which was an expected failure.
