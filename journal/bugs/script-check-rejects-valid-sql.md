# script-check-rejects-valid-sql

**Found by** an independent tester (a model), who checked the fix of [script-typo](script-typo.md).

**How it showed.** A message of several statements failed with 42601 if one began with `TABLE`, or had a column named `into`.

**Cause.** The server parses each statement inside a PL/pgSQL block. There `TABLE` cannot start a statement, and `INTO` is the block's own clause.

**Fix.** `TABLE` gets `EXPLAIN` before it, as a parenthesis does, and `into` is quoted after `AS` or a dot.

**Test.** `AsPostgresTest.checkOfAMessageTakesNoValidStatementForATypo`. It was not run without the fix.
