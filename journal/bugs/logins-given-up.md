# logins-given-up (mended)

**How it showed.** On [the whole fleet](../third-fleet.md), one shard served almost nothing for 95 s after a handover, and took up to 200 new connections a second.

**Cause.** Hikari makes its own timeout the login timeout of the source that it is given. `SqlClient` gave it the statements' timeout, 2 s there, and the source that the guard's own connections use too.
Once a server needed 2 s for a login, the driver gave each up, and each client asked again at once. The server still did the work of all, and so stayed that slow.

I first suspected the probes for a new primary, whose first try has one second. But the clients' errors were the driver's "Connection attempt timed out", which only the login timeout gives.

**Fix.** A login gets at least 10 s. A caller still waits no longer than its own timeout. `SlowLoginsTest` has a server delay each login by 2 s, and never got an answer before.

**Checked** with `many-clients.json`: 338 clients of four shards, on 36 machines, of which the databases' had six cores. One run each, on the same machines.

| | Logins that timed out | The slowest shard's new connections in 50 s | Completed before the kill | In the 50 s after |
| --- | --- | --- | --- | --- |
| Before | 38,158 | 5,768 | 77.6%: the storm had begun in the warm-up | 83.6% |
| After | 0 | 370 | 99.99% | **82.6%** |

So the storm is gone, and **that failover is no better.** The heir's machine had two primaries and 12% idle, and the others' standbys there slowed their shards too. Failures fell from 13,900 a second to about 2,000 within 20 s, and stayed there. That is busy-failover-is-slow.

**Not covered:** an application's own Hikari pool with a short `connectionTimeout` does the same to a `GuardedDataSource`.
