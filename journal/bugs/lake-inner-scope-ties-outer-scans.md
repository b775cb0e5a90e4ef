# A subquery made two members' rows pass for one member's

Found by an independent tester (a model), in [the check of Trino](../check-of-trino.md).

**Problem.** A copy of `members a, members b` got `a.id` and `b.name`. A join on `a.id = b.id` inside `NOT EXISTS`, or `LATERAL (SELECT a.id UNION ALL SELECT b.id)`, tied the two scans to one member.
After member 7 had withdrawn, ads read her name in member 1's row. Her erasure left it there, and did not name the table.

**Fix.** A join or a set operation can tie only a scan of its own scope.
