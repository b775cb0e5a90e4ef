# After `max_connections` was raised on the primary, no standby could take over

**Found by** an independent tester (a model), after public reports about PostgreSQL.

**Cause.** A standby needs at least its primary's value of five settings, or it pauses its replay and then fails at each start. `ALTER SYSTEM` changes one copy.

**Fix.** A keeper whose server has paused, or has died before it took connections, compares those settings with the control file, where replay notes the primary's. It raises its own as `ALTER SYSTEM` would, and restarts. So the tuning also outlasts a failover.

**Not taken.** Pinning the five, which would ignore the operator in silence. Comparing at each start, which runs six programs on the way back from every crash.

**Cost.** Both standbys restart once, and commits wait for that. A value cannot be lowered again, as before: each copy starts as a standby of its own earlier log. Such a copy now starts with the higher value and says so, where it used to fail.

**Test.** `RaisedSettingsTest`, seen to fail without the fix.
