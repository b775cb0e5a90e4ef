# After a point-in-time recovery, three copies never got a primary

**Found by** an independent tester (a model), who recovered a base backup to a moment on a plain server, and then restored it under keepers as the manual says.

**How it showed.** The server died at each promotion, 43 times in 75 s. Given the unfinished recovery itself, the keeper hung with no word.

**Cause.** `recovery_target_time` stays in `postgresql.auto.conf`, where PostgreSQL ignores it from then on. But a keeper starts every server as a standby, and removed only two settings from that file.
And its wait for the end of a replay did not notice a server that had paused, or promoted itself.

**Fix.** `Leftovers` removes every setting that chooses, limits or delays the log that a copy takes. A folder whose recovery is unfinished is refused, since dropping its target would replay past it. The wait ends with an error in both cases, and the server restarts.

**Cost.** A `restore_command` that an operator sets on a copy lasts only until its next start.

**Tests.** `RecoveredBackupTest` and `SettlingTest`.
