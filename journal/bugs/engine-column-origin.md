# engine-column-origin

**Found by** an independent tester (a model).

**How it showed.** Through the engine, a driver found no table for a result's column, and so neither that it was serial nor that it was never null.

**Cause.** The engine sent 0 for both the table and the position, and rebuilt the type's modifier for only three types.

**Fix.** It passes all three on as the server gave them. The driver's public methods give only names, at the cost of a query, so the guard reads its field by reflection.

**Left.** The guard spells views out, so a view's column has the table behind it, where PostgreSQL names the view.

**Test.** `DescriptionsTest`.
