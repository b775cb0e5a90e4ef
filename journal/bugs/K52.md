# K52 and dropped-filler-opens-column

**Found by** the authors of the guard, and listed as a limit.

**How it showed.** With `pure_functions: [peek]`, `SELECT peek()` gave a member's faith as public.

**Cause.** Nothing tested the policy's word, and a name covers every function that has it, also one that is replaced later.

**Fix.** `Purity` reads each named function at its first use after a change of the schema, and follows the functions, operators, types, defaults and
aggregates that it names. A table in a `FROM` clause, a word such as `EXECUTE` or `UPDATE`, a built-in function that reaches out, and a language that it cannot
read each refuse the statement. `pmesh doctor` lists the tables and views that this stops.

**Not taken.** `pg_depend` knows only parsed bodies, and `IMMUTABLE` is a mere claim. Labelling the result with the tables that it reads would need the whole analysis for PL/pgSQL.
Looking the body's names up among the tables would miss one that is made later, as `CREATE TABLE` leaves the stamp alone.

**Functions that filled a column** were judged as they are now. An independent tester (a model) showed that with a helper that the migration drops afterwards.
`pmesh.record_of` now stores the texts of the function and of all that it may call with the column, and `Purity` reads those. Refusing every dropped or changed helper would have been
simpler, and would have refused pure ones for good. A note of an earlier release has no texts: it was judged by today's function, which a replaced helper deceived. Such a column is now refused, and has to be filled anew through the guard.

**Cost.** A few queries at a function's first use. A pure function is refused if it reads a constant table, is in another language, or has a variable
named like one of those words. Two tests that named a function which reads a faith as pure, and expected its result, now expect the refusal and use a pure one.

**Test.** `PureFunctionsTest`, with 17 ways to read and 7 pure bodies. Its first case is the former expected failure; the others were not run without the fix.
`FilledColumnsTest.aFunctionIsJudgedAsItWasWhenItFilledTheColumn` and `aPureFunctionCanBeDroppedOnceItHasFilledTheColumn` have the past. `aFunctionThatFilledAColumnWithNoRecordOfItsTextIsRefused` fails at 87e1fe6a.

## Functions in C

One has no text in the database, and runs with the server's own rights, so neither reading it nor a role can show what it does. An immutable one was taken on the policy's word, and `crosstab` under another name ran any query.
It must now belong to one of PostgreSQL's own extensions that the guard lists. So other extensions' functions cannot be named any more. The test is `PureFunctionsTest.functionInCIsUsedOnlyIfItsExtensionIsKnown`.
