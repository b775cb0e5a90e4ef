# A migration under session_replication_role went unnoticed

Found by an independent tester (a model).

**How it showed.** After `SET session_replication_role = replica`, a renamed column lost its source, and `pmesh_bypass` could be disabled.

**Cause.** The event triggers were in the default mode, which does not fire then.

**Fix.** They always fire, as does the trigger that writes a table's comment. `sql enrol` sets that mode again.

**Cost.** None. `doctor` does not notice that an operator has set an event trigger back to the default mode.

**Test.** `RestoredTablesTest.aMigrationThatSkipsTriggersIsNoticed`.
It was not run without the fix. The finder's script now passes.
