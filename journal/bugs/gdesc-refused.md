# gdesc-refused

**Found by** the developers, who tried psql's commands on the engine.

**How it showed.** `\gdesc` failed.

**Cause.** psql has the types named by `SELECT ... format_type(...) FROM (VALUES ...)`. The tracer refuses that function, and a query with `FROM` counted as one about the schema only if it read a catalog.

**Fix.** One that calls `format_type` counts too, if each `FROM` is followed by `VALUES`. It runs under the rules of all such queries, which keep it from any row.

**Cost.** None.

**Test.** `AsPostgresTest.psqlDescribesAQueryWithoutRunningIt`, which failed without the fix.
