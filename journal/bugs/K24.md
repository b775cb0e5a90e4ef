# K24

**Found by** the authors of the guard, and listed as a limit. The part that enrolment can see is mended.

**How it shows.** Before enrolment, a migration fills a column with a function that reads faiths, and drops the default. The column is then read under its table's source alone.

**Fix, for a default that is still there.** Enrolment saw it, the guard refused the column, and dropping the default then opened it. Enrolment now remembers the defaults and
expressions of a table that has rows, as a migration's are remembered. They count until `sources` lists the column: a refusal for good would leave no way out for a key that a generator filled.

**Cost.** Enrolment follows the dependencies of each table that has rows and a default. Tables that are enrolled already are not looked at again.

**Test.** `FilledColumnsTest.aDefaultThatEnrolmentMetCountsUntilTheColumnHasASource`.

## Tried and dropped: finding copied texts

In 6178876a, enrolment compared the first 1,000 rows of each new table with those of the columns that have more categories. It refused a column of text that shared half of its values with one, until that had a source of its own.

It could not tell which way a value had gone. `AdoptionTest` copies members' public names into a table of sensitive views, and its service then failed every request for a name, even while observing.
An independent tester (a model) had a public table refused for sharing `active` or `USD` with another. The same tester got a faith past it in an array, in JSON, inside a longer text, and in a copy of 5,000 rows in another order.
A guess that stops sound services and misses most copies is no fix.

Two stricter rules were weighed. To demand a source for every column would refuse every table under every existing policy, where a table's source speaks for its columns.
To refuse the columns that `ALTER TABLE` added needs row versions in the catalog, which a dump loses and `SET NOT NULL` changes.

## Given up: what is gone from the schema

An `UPDATE ... SET x = (SELECT faith ...)`, a program that copies the value, and a member who types the same word into a form all leave the same
rows and the same catalog. Whatever the guard does for one it does for the others. The only label that is right for all is the join of every source, on every
column that has rows from before enrolment. That would leave no such table open to anyone. So what old data holds can only be declared, which is what `sources` is for.

**Test.** `OpenLeaksTest.columnFilledBeforeEnrolmentHasTheLabelOfWhatFilledIt`, expected to fail.
