# An observing service read other requests' SQL as public

**Found by** an independent tester (a model).

**How it showed.** A request with religion ran a statement with a faith as a literal. A public request then read that text from `pg_prepared_statements`, and stayed public.

**Cause.** An untraced statement gets the labels of the tables that it used, and the system's views counted as holding no data.

**Fix.** The three that list statements give every category. A call of the functions behind them takes no lock, so `OpaqueCalls` also follows the statement's names
through functions, views, defaults and triggers. It gives every category for dynamic SQL, and for any compiled function that can give text and that the catalog marks as reading state.
A list of names would miss extensions and later releases. To count every function that is not immutable would close a table for a call of `now()`.

**Left.** Calls in constraints, domains and row policies are not followed, nor are the views of `information_schema`. A compiled function's marks are believed. Extensions such as `pg_stat_statements` were not tried.

**Test.** `UntracedTest.theServersListOfStatementsMayQuoteAnything` and `soMayAFunctionThatReadsTheServersStateHoweverItIsReached`.
