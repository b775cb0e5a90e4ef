# http-sessions-saved-unchecked

**Found by** an independent tester (a model).

**How it showed.** With persistent sessions on, a faith from a session was in `SESSIONS.ser` after a stop, in a folder that the policy does not list.

**Cause.** Tomcat saves on a thread in no zone, and reads the map of attributes directly. The file's guard saw a writer with no label.

**Fix.** `SavedSessions` checks each label against the file first, and leaves out the attributes that it may not have, with their names. The rest is written in a zone that gains each value's label,
so the file's own guard has the last word. `DataSourceStore` sends a session under the join of its labels.

**Not taken.** The finder's fix, to write the whole session under the join: one block then cuts the file short, and everybody's sessions are lost. Tomcat's `exclude` hook: it also removes the attribute from the live session.

**Cost.** A labelled attribute does not survive a restart unless the file is listed. Replication in a Tomcat cluster was not looked at.

**Test.** `SavedSessionsTest`, which failed without the fix. The finder's script passes, and with its folder listed the faith is saved.
