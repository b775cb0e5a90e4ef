# open-table-copy-drops-label

**Found by** the authors of the guard, and listed as a limit.

**How it showed.** A guard stored a row under `religion` in an open table. A client with no guard copied its value to another row, which was public.

**Cause.** Such writes got only their table's source.

**Fix.** They also get the high-water labels of the open tables that their login can read, directly, through a view or as another role. That is the rule for [peers](../../docs/policy.md#peers-with-no-enforcer).
Sources are not added: they are the owners' word on what those clients have always put there, as in [K24](K24.md).

**Not taken.** Counting only the tables that the transaction has locked. That spares most rows, but a program reads in one transaction and writes in the next.

**Cost.** Once a guard has written a category to an open table, all rows that such a login inserts or updates have it, until they are corrected. So close sensitive tables first, or give old clients narrow logins. Each statement reads the list of open tables once.

**Test.** `OldClientsTest.whatAClientWritesHasTheLabelsThatItCanRead`.
