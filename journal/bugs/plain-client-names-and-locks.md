# plain-client-names-and-locks

**Found by** the authors of the guard, and listed as a limit.

**How it showed.** A plain client read a faith and put it into the name of a column of its own table. Ads listed the schema and read it.

Its locking queries had no label either, so ads learnt what a lock's holder had read from finding the lock taken.

**Cause.** Names are in the catalog, which has no labels. And a plain client's label was taken in only for its writes.

**Fix.** A query that locks gets its client's label, as a write does. An own table is listed only to its maker: queries about the schema and the driver's metadata leave it out for all others.
Its floor is the maker's label, which another reader needs for any read or description of it.

| Not taken | Why |
| --- | --- |
| Have each query about the schema carry the labels of the names | Drivers and tools send those unasked. After a model's first table, no tool of ads would work. |
| Let only a client that has been sent nothing secret make tables | Own tables are for storing what was computed from such data. |
| Store such tables under names that mean nothing | It would close the rest too, but every statement, error and catalog would need them translated. |

**Cost.** A plain client with no entry in `sources` cannot lock. A tool that looks a table up before it reads it does not find another client's own. A policy with no `own_*` entry changes no query.

**Left.** A table that `CREATE TABLE AS` makes under another name is listed to all. To hide those would hide every shared result from colleagues.
A client that guesses an own table's name or id learns whether it is right, and an id gives the name. An independent tester (a model) showed that `pg_get_indexdef` gives the columns of an index that is guessed so. A lock that a view or function takes has no label of a plain client's.

**Test.** `PlainTracesTest`, whose case for `CREATE TABLE AS` is expected to fail, and `EverydayToolsTest.aFaithDoesNotReachAdsAsTheNameOfAColumn`.
