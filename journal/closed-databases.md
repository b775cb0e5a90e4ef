# A database that answers only guards

## The problem

A service's role inherited the rights on every enrolled table. A data source that nobody had wrapped read and wrote everything with the
service's own certificate, and the doctor passed, since that role was on its list.

The guard runs in the same process with the same certificate, so this cannot be a matter of secrets. It needs one deliberate step that no stock
client takes, and an error that says so.

## Options

I weighed these on paper and built only the last.

| Option | Why not |
| --- | --- |
| Another login for guards, or a start-up option that lifts a refusal at login | The guard would have to change the data source's settings, which it cannot do through a wrapper or a pool |
| A default role with no rights, which the guard leaves by `SET ROLE NONE` | Keeps `current_user`. But if that setting is lost, the database is open. |
| Row security alone | A view reads with its owner's rights, and the tombstones and the guard's functions stay in reach |
| No inheritance, and `SET ROLE` by the guard | Closed unless something opens it, and works on any connection. But it says only "permission denied for table". |
| That, and a policy whose only job is the message | Chosen |

The policy calls a function that claims to be immutable. So the planner runs it before the executor checks rights, and it fails a statement that
would meet no row as well. The guard's role bypasses row security, so its plans and its errors' details are as before. An intermediate
role without inheritance behaves alike before and after PostgreSQL 16, which moved inheritance from roles to grants. It also gives the baseline
a group to grant plain tables to.

## What it cost

- A session keeps a role that it has switched to, so revoking a service no longer stopped its open connections. They are now ended.
- A pool under the guard would lend the role to its next borrower, so closing a lent connection resets it.
- Dropping the schema `pmesh` takes the policies along and leaves row security on, and enrolling again then refused the table. An existing
  recovery test found that.

## The doctor tries it

Reading grants had passed an open database, so the doctor now becomes each service's role and runs a read and three explained writes, on one
table for each owner and set of grants. It also logs in with a real certificate, since only a login meets a role's default settings.

For the standby it does the same. `pg_stat_replication` shows a dead one at once, but a frozen one stays listed until the sender's timeout. So it commits a
message to the log, and cancels that after 3 s.
