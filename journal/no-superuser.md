# Guarding a database with no superuser

## The problem

Managed services give an owner and a password. Enrolment failed there at its first command. The same dependence was a [bug](bugs/event-triggers-off.md) for superusers: guards learnt of a change only from event triggers.

| Needed a superuser | Now, for both kinds of installation |
| --- | --- |
| Event triggers, to tell guards of a change | Statements carry fingerprints of the catalog |
| Event triggers, to follow renamings and drops | The guard that meets a changed table calls `pmesh.catch_up` |
| Event triggers, to trace `USING` and stop a view's renaming | The column or view is refused afterwards. The triggers stay where they are allowed, as only they can act before the commit. |
| The role `pmesh_guard`, with `BYPASSRLS` | Policies and triggers test the setting `pmesh.guard`. The role only carries grants. |
| `SET pmesh.busy` as a function's clause | `pmesh.quietly` |
| `pg_stat_file`, and standbys' details | The timeline and the token. A failover is then in doubt. |
| Operators' reads | The setting `pmesh.operator` |

## Noticing a change

The first three were weighed on paper.

| Option | Why not, or why |
| --- | --- |
| Guards poll the catalog | A renamed column leaks until the next poll |
| Compare at each execution | 50 µs on a statement of 70 |
| Compare with a record in the database, when planning | Each new index or view would need a write, and a new stamp for all guards |
| **Compare with what the guard read, when planning** | PostgreSQL plans again after any change to a relation, and a kept plan pays nothing |

Two things got in the way.

**PostgreSQL does not plan again** when a function that another calls is replaced, or a domain gains a check. Statements that reach such code compare its fingerprint at each execution.

**Under repeatable read, SQL sees an old catalog** while the executor obeys the new one. A replaced row shows in its `xmax`. A new trigger shows nowhere: no function lists a table's triggers from the cache.
Asking on another connection would cost each such transaction a round trip, and comes too late in auto-commit mode. But a foreign key's action runs under the latest snapshot.
So `pmesh.latest_print` deletes a row whose child table has an immutable default, and that is evaluated there. This rests on how PostgreSQL is built, so `UnseenChangeTest` pins it. It holds on 14, 15 and 18.

I had expected to delete the event triggers. But only a superuser's view bypasses row security, and closing that cannot wait for a guard. Failing a migration is also kinder than refusing its column afterwards.

## Cost

The server's CPU in loops of PL/pgSQL, five interleaved runs on PostgreSQL 15 and a busy machine. Least, median and most:

| µs | Format 3 | Now | Now, under row security |
| --- | --- | --- | --- |
| Insert | 6.0, 6.1, 9.7 | 5.2, 5.3, 10.8 | 5.1, 5.1, 11.2 |
| Lookup | 2.0, 2.6, 3.7 | 1.9, 2.0, 3.3 | 2.0, 2.4, 3.0 |
| The comparison when planning, one table | 25, 26, 55 | 51, 80, 94 | Not measured |
| Of that, the code's fingerprint | | 32, 42, 71 | |

An insert gains since the triggers' condition, which the server parses for each statement, is now one call.

## What real use found

- An unchanged PetClinic did not start, though the starter's tests passed. The agent refused the migrations' socket, which it had known by the mesh's certificate. The test now guards exits.
- PetClinic uses Boot's SQL scripts, whose data source cannot be replaced. The pool lends that one thread an operator's connections while they run.
- The driver logs a malformed URL with its password, so URLs are checked before it sees them.

## What remains

See [declaration-covers-others](bugs/declaration-covers-others.md) and [replaced-default-unseen](bugs/replaced-default-unseen.md).
