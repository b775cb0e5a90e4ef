# her-absence-adds-her-id

**Found by** an independent tester (a model), before any release had it.

**How it showed.** Bo likes Ann, who has orders and has withdrawn from ads. For ads, `SELECT liked FROM likes WHERE liked NOT IN (SELECT member FROM orders)` gave Ann, and so did a copy of it. `SELECT 1 NOT IN (SELECT member FROM orders)` was true. So her withdrawal put her into an audience from which her rows were to keep her.

**Cause.** A scan under a negation was filtered if all tables were under `subjects` and no rows came from a list. But a second column, a constant or an expression can hold her id too, and no filter removes that.

**Fix.** The tracer records what each column is compared with, through subqueries, views, `WITH`, `USING` and set operations (`Scan.matches`). Such a scan is filtered only if its member column meets nothing but member columns. Any use that the tracer does not know counts as a match with anything.

**Not chosen.** To list more sources of ids would never end: a series of dates gives them too, by `extract`.

**Cost.** A range, a sample or a maximum of the member column in such a scan is blocked, as it was in the last release.

**Left.** A statement can still ask after her by another column, such as her address, and gets the answer of a database without her.

**Test.** `FilteredScansTest.anIdThatIsNotFilteredIsNotMatchedWithOnesThatAre`. `TwoWorldsOfConsentTest` cannot see this: each such answer is that of plain SQL without her rows.
