# A copy of a generated column was public

**Found by** an independent tester (a model).

**How it showed.** A superuser copied a table into one made with `LIKE`. Ads could not read `religion` there, but read the copy of `upper(religion)`.

**Cause.** `pmesh.borrow_sources` lent only a column's own names. A generated column has its sources from those in its expression.

**Fix.** It lends theirs too.

**Cost.** One look at the catalog for each column that an operator copies.

**Test.** `RestoredTablesTest.aCopyOfAGeneratedColumnHasTheSourcesOfItsExpression` failed without the fix.

The note of a function that filled a column [was not lent either](copy-lacks-filled-by.md).
