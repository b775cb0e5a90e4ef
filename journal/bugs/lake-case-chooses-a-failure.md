# A forbidden column chose whether a write to the lake failed

Found by an independent tester (a model), in [the check of Trino](../check-of-trino.md).

**Problem.** `INSERT INTO t SELECT id, CASE WHEN faith = 'f1' THEN cast(cast(name AS int) AS varchar) END FROM members WHERE id = 5` wrote its row only if the faith was not `f1`. An analyst could read `t.id`, and so learn that.
The tracer knew that a `CASE` cannot fail, and forgot that it chooses whether its branch runs. `coalesce(nullif(faith, 'f1'), fail('x'))` did the same.

**Fix.** Each value says whether it can fail, also through a subquery's alias. A column that meets such a value labels the rows. A `CASE` over plain texts still labels only its column.
