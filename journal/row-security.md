# Tables with row security of their own

**The problem.** Enrolment closes a table by forcing row security on it. With no superuser, the operator is the table's owner, and the table's own policies then filtered every dump, erasure and enrolment.
Five bugs came of that. The tests had missed them, as they ran as a superuser or on plain tables.

**Who passes.**

| Option | Why not |
| --- | --- |
| Leave such tables unenrolled | No erasure would reach them |
| Do not force their row security | A service with the owner's login and no guard would read them |
| One permissive policy for all who pass the mesh's | An observing guard under another login would see every tenant |
| Let the owner pass also where the user had forced the policies | A migration that relies on them would delete other tenants' rows |

So the owner passes exactly the policies that it passed before. A restrictive policy cannot be passed by adding another, so it gets a prefix, which unenrolment takes away.
The prefix is a `COALESCE`, which keeps the user's test out of the planner's estimates: it may fail for an owner who has no tenant set.

Where rows would still be hidden, the mesh's own commands lift the forcing inside their transaction. A dump cannot, and fails, as a plain `pg_dump` would without the mesh. It is known as an operator's transaction that only reads.
That left tables which are not enrolled, and so have no policy of the mesh's. The manual's commands therefore first call `pmesh.before_dump`, which looks at all.

**Where the old settings are kept.** A column of `pmesh.tables` had them, for parents only. That is left behind when a table is dumped alone or a partition is detached.
They are now policies that admit everything and name nothing in the schema `pmesh`. A table with no row security of its own gets none, so enrolling 25,000 plain tables makes no more objects than before.
