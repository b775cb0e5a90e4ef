# SQL by short lists

**Problem.** Each reading of the SQL rules found leaks: 23 in this journal, and then four more. All had one shape. A
refinement applied unless a known hazard turned it off, and the hazard was new. `'9007199254740992'::money / '1'::money`
is a float without naming one. A function marked `IMMUTABLE` read a table. A default called the built-in `query_to_xml`,
which `pg_depend` does not record. A domain's check hid inside a composite.

## Key ranges

| Option | Why not, or why |
| --- | --- |
| Add `money` to the hazards | It would have been one more repair of the same list of casts and operators |
| Ask the server for each value's type | It takes a round trip for each set of parameter types, and `sql explain` has no server. A type also says nothing of `'today'` |
| Always take the high-water label | One sensitive row would close its table to lookups, which are the main job |
| **A listed key type against a literal or parameter of that type** | The server then uses the key's own equality. `KeyType` is the list, and the hazard lists are gone |

What it costs: `id < ? + 10` and a `double` for an integer key used to narrow, and no longer do. Of 800 generated queries
in `AgainstPostgresTest`, 177 kept a range, where over 200 had had one; a fifth of its constants were sums.

I expected a parameter's setter to settle its type. It does not settle its value: the text `today` as a date is read anew by the
statement and by the query for its labels. So a time must be in figures, also as a parameter. `USING` over `varchar(5)` and
`varchar` counted as alike, but the server may then compare in the other side's collation, so now only equal types and integers merge.

`FastPathTest` is the check. Plain PostgreSQL runs a condition over every key ever written, and each of the guard's paths must
cover the categories that it finds, for 12 key types, 8 conditions and 12 ways to set a parameter.

## Schemas

| Option | Why not, or why |
| --- | --- |
| Print each expression and run it through the analyzer | The printed text has forms that statements may not use (`VALUE`, `(x).field`), and its names would be resolved a second time |
| Follow `pg_depend` | It has no rows for built-in functions, which is how `query_to_xml` got through |
| Refuse the DDL in an event trigger | The database does not know the policy, and tables from before enrolment would need a second path |
| **Read function, operator and type ids from the stored trees, step by step from Java** | They are what the server will run. The guard does it for each stamp of the schema, and `enrol` and `doctor` call the same code |

A table with only built-in types and no expression takes no extra step. I first wrote the step without regard to its estimated
cost, which is 6.7 million. Our servers turn `jit` off, so the tests were quick. With PostgreSQL's default a step took 1.4 and 1.9 s,
against 3 to 13 ms with `SET LOCAL jit = off`. Listing what is unusable among 2,000 tables, half with a default, took 0.5 s.
These were single runs on PostgreSQL 15 on a busy machine.

I had assumed that checks and indexes matter only to writes. The planner folds immutable calls in them while it plans a read, and a
literal is read through a column's domain in `ARRAY[col] = '{x}'`. So they stop every use. A default stops writes, and reads of its own
column, which `ADD COLUMN` may have filled from it.

Once such a default was dropped, nothing showed what it had written. `ALTER COLUMN c TYPE text USING peek(c)` and a cast of the user's
never showed at all, and the first passed the check on `USING`, which asked only which columns it names.

| Option | Why not, or why |
| --- | --- |
| Refuse the DDL unless all its functions are listed | The database knows neither the vocabulary nor the policy, and `DEFAULT uuid_generate_v4()` is an everyday migration |
| Refuse to drop such a default | `CASCADE`, `SET DEFAULT` and `ALTER DOMAIN` remove it too, and `USING` leaves nothing to keep |
| Raise the table's floor to all high-water labels | It closes the whole table for a harmless function, and misses the sources of columns |
| **Record the functions' names with the column** | Guards judge them by the present policy. The record follows renames, survives dumps and goes with the column |

The trigger runs the guard's own step of the search, installed as a function. One command can add a column and replace its default, and
then the catalog has no trace of the first. The transaction's count of rows inserted into `pg_attrdef` shows it, and that form is refused.

Naming a function as pure needs the owners of all restricted categories, since a wrong claim can expose any table. Nine extensions of
PostgreSQL's own are listed whole. Otherwise one trigram index would need each of its support functions in the policy.

## Syntax errors

I ran the queries and writes of 77 files of PostgreSQL 15's regression tests through the analyzer and the server, most tables being empty.

| Of the 9,500 or so that the server accepts | Before | After |
| --- | --- | --- |
| The same answer | 7,441 | 8,012 |
| Refused by name | 1,865 | 1,482 |
| A false syntax error | 154 | 0 |
| A false "does not exist" | 44 | 3, all `unnest` of a `tsvector` |
| Another answer | 3 | 2: a sequence's next value, and a `regclass` printed with its schema |

The list of rare forms is again a list of hazards, but a miss costs only a wrong error code. To end that too, the guard has the server
parse what the analyzer could not, inside a block that returns before it and with its values blanked.

For `regclass` look-ups I considered putting `public` on the search path while a query about the schema runs. Any path that failed to
restore it would let later statements reach operators of the user's. Rewriting the look-ups cannot fail that way.
`format_type` and its like run in wrappers with a `SET search_path` clause, which the server itself undoes. A bare `regclass` is printed as
the row is sent, so the guard takes `public.` off as it is read. Casting it to text would have changed its order and its type.
