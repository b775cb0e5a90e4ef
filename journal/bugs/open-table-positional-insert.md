# An old client's values went into the wrong columns

**Found by** an independent tester (a model), as what [the first fix](value-taken-for-label.md) left.

**How it showed.** A migration added columns `a` and `b` to an open table. A client with no guard ran `INSERT INTO t VALUES (1, NULL, 'b')`, which stored `'b'` in `a`.

**Cause.** The second column was `pmesh_label`. The trigger could not tell a null there from no value, nor `-` and `*` from labels.

**Fix.** While a table is open, its label column has a default that nobody writes. If any column comes after it, an undeclared insert fails unless that default is there.
So a copy of rows with their labels into such a table now needs `pmesh sql write`.

The word `DEFAULT` gives the same row as no value, and the server keeps no trace of it but the statement's text. So an insert into such a table also fails if that text has no list of columns, and `DEFAULT` between two values.

**A wrong guess** was that a trigger cannot see the text of a function in plain SQL, a rule or an `EXECUTE`. The catalog has each, and that of a loop over `INSERT ... RETURNING`, which passed too. `positions.sql` gathers them all.
Its pattern allows for comments and parentheses, and for a label that has become the first column. The old one did not compile for a client with `standard_conforming_strings = off`.

| Not taken | Why |
| --- | --- |
| Keep the label's column last | PostgreSQL moves a column only by rewriting the table, and an owner with no event triggers is not told of the migration |
| Withhold the right to insert into it | Each new column would need a grant, and superusers need none |
| Strip comments and strings first | The error context quotes statements without escaping them |

**Cost.** Only inserts with no guard pay, and only into an open table with a column after the label's. The rule goes by words, so it also refuses a sound insert whose text or function has such a `DEFAULT` for [a view or a table with rules](positional-insert-refused.md).
The text is now read once a statement, not once a row. These are µs a row, in four runs on PostgreSQL 15 and a very busy machine:

| | Before | After |
| --- | --- | --- |
| One row a statement | 49 to 80 | 213 to 383 |
| 2,000 rows in `VALUES` | 128 to 164 | 31 to 58 |
| 2,000 rows from a query | 41 to 62 | 26 to 49 |

**Test.** `GradualEnrolmentTest.anInsertThatNamesNoColumnsNeverShiftsItsValues`, and `PositionalDefaultsTest`, whose four tests failed without the last fix.
