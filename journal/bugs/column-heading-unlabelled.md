# column-heading-unlabelled

**Found by** an independent tester (a model), after a report about statements that outlive their requests.

**How it showed.** A sub-zone ran a pivot whose column was named after a faith. The outer zone read the heading from the result's metadata, and sent it to ads.

**Cause.** Rows and counts passed on the label of the zone that had asked. Metadata, `findColumn`, `wasNull` and a statement's settings did not.

**Fix.** All of those do, at each read, so it does not matter which zone fetched the metadata. A limit on rows also labels the results that it cuts.
A prepared text with no literal counts as the program's own, so that caches of statements spread no labels. But an alias is no literal. So a heading that names no column and no function carries the label of the zone that prepared the text.

**Cost.** With a pool's cache of statements, a row mapper that reads such a heading gains the label of the request that first prepared it.

**Test.** `HandedStatementTest.soDoHeadingsAndSettings`.
