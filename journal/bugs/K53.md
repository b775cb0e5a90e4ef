# K53: other roles read past the guard (partly mended)

Found by the developers (models), who listed it as known.

**How it showed.** A role that could read a table before its enrolment went on reading all of it.

**Cause.** The table's policy stopped only the services' roles, so that other readers could move to the guard one by one.

**Fix.** Once a database is closed, the policy stops every role but the guard's, with a message that names the way in: `BYPASSRLS`, which a role for backups needed already. That covers later grants and `pg_read_all_data` too.

**Not taken.** Revoking the grants, which would lose who had which, and miss later ones.

**Cost.** Such readers stop at `sql close`, or at the next `sql enrol` of a database that is closed, until an operator lets them in.

**Test.** `UnguardedTest.aRoleThatCouldReadBeforeIsShutOutUnlessAnOperatorLetsItIn`. It replaces a test that held the old behaviour, and one that asked for the revocation. Its expected failure is a view.

## Given up

PostgreSQL applies no policy to a table's owner, nor under a superuser's view, and a table with policies of its own gets none of ours. Forcing it on owners would stop their migrations, and an owner can switch it off again.
Until `sql close`, the server cannot tell a stock client from a guard of format 1, which sends the same statements under the same role. `doctor` fails on each of these. Revoking the grants on views was not tried.
