# A statement outlived its pipe

**Found by** an independent reviewer (a model), by reading.

**How it showed.** `pg_sleep` of an hour was still running a minute after its pipe had closed. A client closes a pipe whose answers are late and opens another, so slow reads could pile up backends.

**Cause.** PostgreSQL notices a closed socket only when it next uses it.

**Fix.** Each pipe sets `client_connection_check_interval` to 2 s, if the server runs on Linux. Some other systems refuse that setting.

**Not taken.** A request to cancel. It also ends a commit's wait for a standby, which would show readers an unconfirmed write. That wait does not look at the connection.

**Cost.** A backend arms a timer of 2 s while it works. This was not measured.

**Test.** `AbandonedReadsTest`.
