# Trino over Iceberg

## The problem

The query engine is a gateway to one database. A join across two shards failed, and labels ended at Parquet: a training job that was blocked in SQL read 75,000 faiths from files.
A spike on Trino's test server showed that `SystemAccessControl` hears of every column before anything runs. It killed queries through Trino's internals, kept one label for a table by its name, and leaked through `$files`, a renamed column and `system.runtime.queries`.

A plug-in sees less than the spike did. It gets no plan, no page and no way to end a query. Each decision below follows from that. The options that lost were ruled out by reading Trino 483's source, and were not built.

## Pages: a port of our own

| Option | Finding |
| --- | --- |
| Kill the query at a tightening | A finished query's last page can still be fetched, and `/v1/statement/executing` asks for no identity. A frozen coordinator would write after the fence. |
| A Guice module in a subclass of Trino's server | It has the plan and the filters, but is no plug-in: users would have to change their launcher. |
| **The plug-in listens itself, and calls Trino on loopback** | Each 64 KB is a hand-over with the kernel's timer, as in the query engine. It also drops statistics, and has the statement's text. |

Trino's paths of pages never leave the process, and its own port takes only a secret from this process's memory. The price is one more hop for each page.

## Labels of columns: the syntax, with the analysis as a net

Trino's event listener has lineage only after completion, and omits a `WHERE`. `EXPLAIN` comes after predicates have gone into table handles.
So a tracer follows the parsed statement. It only has to prove that a column does nothing but fill other columns. All that it does not understand, and every column that Trino reports and it has not met, labels the rows.

The first idea was that any expression in the select list labels only its column. That leaks: `INSERT ... SELECT id, if(faith = 'x', fail(''), '')` decides whether the ids arrive. So only expressions that cannot fail count as copies. Arithmetic overflows, and so labels the rows.

Labels are stored with the names of their sources, and worked out under each policy. That makes earlier copies follow a source that gains a category, which SQL's guard needs a search for.

## Consent: in the page source

| Option | Finding |
| --- | --- |
| A row filter, as in the spike | Trino merges it with the query's predicates, so `cast(name AS int)` can fail on a withdrawn member's row and quote it. Trino also refuses `UPDATE`, `MERGE` and `optimize` under one. |
| An enforcer on each worker | Choices arrive as small changes. But a frozen worker would hold up every fence for its reserve of 93 s. |
| **A filter in the page source, fetched from the coordinator** | No expression sees her row. Limits, metadata deletes and answers from partitions are switched off for such a scan. An erasure is the same filter, turned round. |

The result is a batch, which any choice about the purpose ends. That is the weak point: under a steady stream of withdrawals a long query never finishes. Proving that a result is made of totals over more than eight members would cure it for most reports.

## Where labels are kept

The registry alone loses them in a restore of the roots, and a table's property can be unset or rolled back. So both the registry and a file of our own have them, by the names of categories, and a read joins the two.
They rise before each commit, so a copy that was read after a table's metadata file is good for as long as that file is current. The read starts when Trino looks the table up, and its analysis hides the wait.

## No agent

`no_agent` is a key of the service's entry, and an enforcer that does without the agent has no lease under a policy that lacks it. The entry `trino` has it by default, since the engine cannot run otherwise; its owners are asked all the same.
The sidecar runs only the mesh's own code, and needs none. Nor does a test's mesh, so adapters' contracts run as before.

## What an independent tester (a model) found

- A `CASE` cannot fail, but it chooses whether its branch runs. `CASE WHEN faith = 'x' THEN cast(name AS int) END` let the faith decide whether a row was written. Each value now says whether it can fail, also through aliases and coercions, and whatever meets such a value labels the rows.
- An erasure deleted product 7 from a table that had first been a copy of members. An inferred column now counts only while every write fills it with members' ids.
- A condition inside `NOT EXISTS`, and a `UNION` inside `LATERAL`, tied two outer scans to one member. A tie now needs a scan of the scope that makes it.
- An erased member's rows came back by an insert or a restore. Writers refuse them, and every scan of members leaves them out.
- An empty folder of a partition kept her value in its name.
- When her rows filled a file, the last manifest kept that file's bounds. Trino's `optimize_manifests` skips a lone manifest, so an erasure rewrites them itself.
- A database's view hid the sources under it from copies and from running queries. A copy of one is refused, and a running query asks the guard again at each new version.
- A worker's port gave its metrics, and so others' row counts, to anybody who sent a user's name. A crash inside `CREATE TABLE AS` left files that no erasure found.
