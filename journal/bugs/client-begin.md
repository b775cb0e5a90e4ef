# After one `BEGIN`, `QueryClient` lost other requests' writes

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** One request called `update("BEGIN")`. The insert of another got that connection, returned 1, and was never
committed.

**Cause.** The client passed any statement on, and its pool knew nothing of the open transaction. A `SET` would have stayed
for later callers too.

**Fix.** It refuses statements about transactions and settings by name, and a text with several statements. To undo them
after the call would have hidden the mistake: the caller who sent `BEGIN` expects a later `ROLLBACK` to work. The client now
splits the text itself, after the driver has replaced JDBC escapes, which the lexer does not take.

**Cost.** Each statement is split into tokens once more.

**Test.** `OutcomesTest.whatWouldOutlastACallIsRefused`, in the engine's module.
