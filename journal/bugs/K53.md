# K53: other roles read past the guard

Found by the developers (models), who listed it as known.

**How it showed.** A role that could read a table before its enrolment went on reading all of it.

**Cause.** The table's policy stopped only the services' roles, so that other readers could move to the guard one by one.

**Fix.** Once a database is closed, the policy stops every role but the guard's, with a message that names the way in: `BYPASSRLS`, which a role for backups needed already. That covers later grants and `pg_read_all_data` too.

**Not taken.** Revoking the grants, which would lose who had which, and miss later ones.

**Cost.** Such readers stop at `sql close`, or at the next `sql enrol` of a database that is closed, until an operator lets them in.

**Test.** `UnguardedTest.aRoleThatCouldReadBeforeIsShutOutUnlessAnOperatorLetsItIn`. It replaces a test that held the old behaviour, and one that asked for the revocation.

## Owners, views and other policies

PostgreSQL applies no policy to a table's owner, nor under a superuser's view, and a table with policies of its own got none of ours. Now row security is forced, views are `security_invoker`,
and a table with other policies gets a restrictive one. The event trigger does the same for later views and policies, since `CREATE OR REPLACE VIEW` resets the option. Stock clients are out from the [migration](../one-format-at-a-time.md) on.

PostgreSQL 14 has no `security_invoker`. Revoking the view's grants would miss `pg_read_all_data`. So the view gets the owner `pmesh_views`, to which the policy applies, and the policy looks at who is asking.

**Cost.** An owner that is no superuser needs `BYPASSRLS` to migrate rows. An owner can still switch row security off on purpose: `doctor` names it, and `enrol` switches it on. `doctor` alone finds grants on a materialized view or a parent table.

**Test.** The same test, on PostgreSQL 14 and 15. It fails at 87e1fe6a.
