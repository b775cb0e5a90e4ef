# second-insert-shifts-values

**Found by** an independent tester (a model), in the fix for [positional-insert-refused](positional-insert-refused.md).

**How it showed.** An old client's `WITH o AS (INSERT INTO a ...) INSERT INTO b VALUES (1, DEFAULT, 99)`, on two open tables, stored its values in the wrong columns.

**Cause.** A statement's text is checked once, and that was remembered without the table. Since the fix, the answer depends on the table.

**Fix.** It is remembered with the table.

**Cost.** A statement whose rows alternate between two such tables has its text read for each row.

**Test.** `PositionalDefaultsTest.andAfterASoundInsertIntoAnotherOpenTable`, which failed without the fix.
