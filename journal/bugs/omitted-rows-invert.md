# omitted-rows-invert

**Found by** an independent tester (a model).

**How it showed.** In permitted-rows mode, ads asked for the members with no row in a table of opt-outs. Those rows were left out, so it got the members who had opted out too.

**Cause.** Every table was filtered, wherever it stood in the query.

**Fix.** The analysis marks a scan as omissible only if it reaches the result through forms in which fewer rows in give fewer rows out. Any other scan has no filter and its ordinary label.
So the query is answered exactly if that table's range holds nothing forbidden, and is blocked otherwise.

**Not taken.** Blocking only when a row was really left out would tell forbidden rows from deleted ones. Refusing such queries outright would stop those whose negated table is open.

**The line.** The outermost `SELECT` may still count, rank and limit the permitted rows, which is what the mode is for. Its caller has a warning, and could equally misread an empty result.
Below it, an aggregate or a limit closes the whole subquery, even where a closer look would show that nothing can turn around.

**Tests.** `OmittedRowsTest`. The two-world test has the rule `INVERTED`: unless it sums up, an answer from the permitted rows is part of the answer from all.

**Cost to that test.** On seeds 1 to 8, the share of ads' statements that are answered fell from 37.7% to 36.2%, with [writes that raise their zone](write-does-not-raise.md), and answers with omissions from 105 to 67.
Three fixed queries for each table brought the latter to 127, but did not lift the share. On two ranges of 120 and 100 seeds it was 34.9% and 33.6%, under the 35% that a run asks for.
On seeds 720001 to 720040 it fell from 35.7% to 32.8%. Most of that was [another bug](commit-closes-own-row.md), without which it is 35.1%.
