# positional-insert-refused

**Found by** independent testers (models), in two fixes for values that an insert with no list of columns shifted into the label's.

**How it showed.** A trigger's `INSERT INTO t SELECT NEW.id WHERE NOT EXISTS (SELECT * FROM u)` was refused. So was an old client's sound insert into an open table, if its text or function also had `INSERT INTO other VALUES (1, DEFAULT, 2)`.

**Cause.** Both rules go by words. One took any star for a whole row, and [the other](open-table-positional-insert.md) any insert for the running one.

**Fix.** Stars under `EXISTS` do not count, as they give no column. Nor does an insert whose name belongs only to other tables, which have no rules and do not share the open table's partitions.

**Still refused, as they may shift a value.** A star in any other subquery, and such a `DEFAULT` for a view, a table with rules, or a name that is not a plain word.

**Cost.** One look into the catalog for each such insert in a text that would have been refused.

**Test.** `EffectsTest.aStarUnderExistsCopiesNothing` and `PositionalDefaultsTest.butNotForAnInsertIntoAnotherTableFromTheSameText`. Both failed without the fix.
