# owner-login-reads-all

**Found by** the authors of the guard, and listed as a limit.

**How it showed.** A guard may log in as the owner, and that login reads past the guard after `SET pmesh.operator = on`.

**Cause.** The database tells a guard from another client only by what the session says.

## Given up

The proposed fix was to refuse an owner's login. The test tries what would be left: a login that owns nothing, is admitted by `--login`, and may only select. After `SET pmesh.guard = on` it reads every faith.
A service's certificate does the same after `SET ROLE pmesh_guard`. So the refusal would break every service that has one login, and hide no row.

The guard has to read every row and label, since it is what checks them. It runs in the service's process, so whatever it says or proves to the server, the holder of the service's credentials can too, as in [K49](K49.md).
Only a guard in another process, with credentials of its own, ends that. The [query engine](../../docs/query-engine.md) is one. A login of its own still keeps a service from DDL.

**Test.** `OpenAdoptionBugsTest.aGuardsLoginReadsNothingWithoutTheGuard`, expected to fail.
