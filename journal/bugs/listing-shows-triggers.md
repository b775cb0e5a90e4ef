# listing-shows-triggers

**Found by** the project's own test, `SchemaListingTest.psqlDescribesTablesAndViews`.

**How it showed.** psql's `\d` through the engine listed the mesh's two triggers on each table, and with them the hidden label column.

**Cause.** They had been marked as internal, which psql leaves out. They became ordinary triggers so that dumps have them.

**Fix.** Queries about the schema see `pg_trigger` without them.

**Cost.** None.
