# An observing service read other requests' SQL as public

**Found by** an independent tester (a model).

**How it showed.** A request with religion ran a statement with a faith as a literal. A public request then read that text from `pg_prepared_statements`, and stayed public.

**Cause.** An untraced statement gets the labels of the tables that it used, and the system's views counted as holding no data.

**Fix.** The three that list statements give every category. A call of the functions behind them takes no lock, so `OpaqueCalls` also follows the statement's names
through functions, views, defaults and triggers. It gives every category for dynamic SQL, and for any compiled function that can give text and that the catalog marks as reading state.
A list of names would miss extensions and later releases. To count every function that is not immutable would close a table for a call of `now()`.

That first fix listed the places where a call was known to stand, and missed constraints, domains, row policies and users' views in `information_schema`.
It now reads every column in which the catalog stores an expression that a statement can run (their type is `pg_node_tree`). The code of types, like that of operators and casts, counts for all statements.

**Trusted.** A compiled function's marks, which only a superuser can set.

**Test.** `UntracedTest.theServersListOfStatementsMayQuoteAnything`, `soMayAFunctionThatReadsTheServersStateHoweverItIsReached`, and `soMayACallInAnyExpressionOfTheSchema`, whose six cases failed before the second fix.
