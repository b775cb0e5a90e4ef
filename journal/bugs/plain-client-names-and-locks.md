# plain-client-names-and-locks

**Found by** the authors of the guard, and listed as a limit.

**How it showed.** A plain client read a faith and put it into the name of a column of its own table. Ads listed the schema and read it.

**Cause.** Names are in the catalog, which has no labels.

## Open

Three fixes were weighed, and none was built.

| Fix | Why not |
| --- | --- |
| Store the client's label with its names, for each query about the schema to carry | Drivers and tools send those unasked. After a model's first table, no tool of ads would work. |
| Let only a client that has been sent nothing secret make tables | Own tables are for storing what was computed from such data. |
| Hide other clients' own tables | It is the right one. But about twenty catalogs and functions give a name by its id, and an error tells whether a guessed name exists. It needs a schema or a database for each client. |

**Test.** `EverydayToolsTest`, expected to fail.
