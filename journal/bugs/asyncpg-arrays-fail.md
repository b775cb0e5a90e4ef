# asyncpg-arrays-fail

**Found by** an independent tester (a model).

**How it showed.** Through the engine, asyncpg could not use `id = ANY($1)`, or any array but of texts.

**Cause.** It first looks the type up in the catalog. The engine described `oid` and `"char"` as text. Newer versions also switch `jit` off first, with functions that are refused.

**Fix.** The engine knows both types, and answers that one query itself. The same tester's smaller finds are mended with it: `pg_collation_is_visible`, which SQLAlchemy's reflection calls, and `HEADER 0` or `HEADER 'false'` in `COPY`.

**Cost.** Clients get those columns of the catalog with their true types. psql's `\gdesc` is still refused.

**Test.** `EverydayToolsTest.asyncpgsPoolTakesEnumsAndRecords` and `DriversQueriesTest`.
