# A query over a database's view went on past a fence

Found by an independent tester (a model), in [the check of Trino](../check-of-trino.md).

**Problem.** An analyst paged through a PostgreSQL view in Trino. A column under the view then gained a category. After the fence she got 59 more pages, nearly three million rows, while the same query over the table stopped.
The plug-in worked each label out anew from its sources' names, and knew only the view's name. For the same reason, a copy of the view in the lake did not gain the category.

**Fix.** A running query asks the database's guard again at each new version of the policy. A write that reads a database's view is refused, with the cause.
