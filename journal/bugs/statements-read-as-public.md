# An observing service read other requests' SQL as public

**Found by** an independent tester (a model).

**How it showed.** A request with religion ran a statement with a faith as a literal. A public request then read that text from `pg_prepared_statements`, and stayed public.

**Cause.** An untraced statement gets the labels of the tables that it used, and the system's views counted as holding no data.

**Fix.** The three that list statements give every category.

**Left.** A direct call of the functions behind them takes no lock, and is not seen. Extensions such as `pg_stat_statements` were not tried.

**Test.** `UntracedTest.theServersListOfStatementsMayQuoteAnything`.
