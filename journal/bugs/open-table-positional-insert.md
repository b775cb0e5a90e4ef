# An old client's values went into the wrong columns

**Found by** an independent tester (a model), as what [the first fix](value-taken-for-label.md) left.

**How it showed.** A migration added columns `a` and `b` to an open table. A client with no guard ran `INSERT INTO t VALUES (1, NULL, 'b')`, which stored `'b'` in `a`.

**Cause.** The second column was `pmesh_label`. The trigger could not tell a null there from no value, nor `-` and `*` from labels.

**Fix.** While a table is open, its label column has a default that nobody writes. If any column comes after it, an undeclared insert fails unless that default is there.
So a copy of rows with their labels into such a table now needs `pmesh sql write`.

The word `DEFAULT` gives the same row as no value, and the server keeps no trace of it but the statement's text. So an insert into such a table also fails if that text has no list of columns, and `DEFAULT` between two values.

**What is left.** That text is not seen for the body of a function in plain SQL, a rule, or an `EXECUTE`, and a comment can hide the word.
Keeping the label's column last would end this, but PostgreSQL moves a column only by rewriting the table, and an owner with no event triggers is not told of the migration.

**Test.** `GradualEnrolmentTest.anInsertThatNamesNoColumnsNeverShiftsItsValues`.
