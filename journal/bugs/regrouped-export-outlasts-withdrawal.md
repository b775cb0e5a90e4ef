# regrouped-export-outlasts-withdrawal

**Found by** an independent tester (a model).

**How it showed.** A running export with `DISTINCT`, `row_number()` or `UNION ALL` handed ads a member's rows after her withdrawal was acknowledged.

**Cause.** Such rows cannot carry their member in a hidden column, and passed for aggregates.

**Fix.** A result that may hold members whom its rows do not name ends with 40001 once anybody whom it admitted has withdrawn. A first fix spared the first fetch, whole results, groups and subqueries, which all leaked. The engine also asked for consent when it read a row, and could then wait for the server with that row in hand. It now asks again as it sends.

A second fix still spared any query with `count(`, `sum(` or `avg(` in its text, also beside `max(name)`, and ended every `GROUP BY` at anybody's withdrawal.
Each group now names its members in hidden columns, as does each total, up to the eight of a label. A row adds to a total unless its filter drops it, or its value is null or a summed zero.

| Weighed on paper | Why not |
| --- | --- |
| `array_agg(DISTINCT id)` | It sorts, and holds all members of a group |
| The least and greatest member, and a mask of 64 bits | Small groups would end at strangers' withdrawals |
| Members of the group alone | `sum(age) FILTER (WHERE name = 'Cy')` would pass |

**The price.** `pmesh.few` is PL/pgSQL, and runs for each row and each distinct total. Counting 3 million rows in 100 groups took 736 to 1,029 ms with it and 225 to 305 ms without, in three alternate runs in `psql` on a busy machine.
Only readers that need consent pay. The wider rows may also be too large for the engine's parallel fetch of small results.

**What is left.** A total to which nine members add is an aggregate, even if its expression lets one value be worked out. `max`, `DISTINCT`, windows, set operations and subqueries that group still end at anybody's withdrawal.

**Test.** `WithdrawnMembersTest.anExportWhoseRowsNameNobodyEndsAtAWithdrawal`, `aFetchedResultThatCannotLeaveHerOutEndsUnlessItIsOfOthers`, `aTotalOutlastsAWithdrawalOnlyIfItIsOfMoreThanEightMembers`, `aGroupThatIsHersAloneIsLeftOut` and `aChunkThatTheEngineHoldsLosesHerRow`.
