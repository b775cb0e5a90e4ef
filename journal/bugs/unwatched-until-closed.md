# unwatched-until-closed

**Found by** the author of the tables' triggers. **Still open.**

**How it shows.** In an upgraded database, rows that a superuser truncates and copies back before `pmesh sql close` lose the labels that they had gained. `doctor` fails meanwhile.

**Cause.** Guards of 175101c write no table that has a trigger, so tables get theirs only when those guards are gone. An earlier way, to mark the trigger as internal in the catalog, is not supported by PostgreSQL, and dumps left it out.

**Fix.** None for this. Rows that bring a label of their own are [covered at the close](close-misses-earlier-inserts.md).

**Test.** No expected failure yet. `EnrolledSampleTest.tablesGetTheirTriggersOnlyOnceEarlierGuardsAreGone` shows that `doctor` fails in that stretch.
