# bad-bytea-ends-a-load-s-connection

**Found by** an independent tester (a model), who loaded good and bad values of 25 types through the engine and into PostgreSQL itself.

**How it showed.** A `COPY` with `\xz` for a `bytea` failed with "Unable to convert bytea parameter at position 1 to literal", and so did the `ROLLBACK` after it, as the engine's connection was closed.

**Cause.** The driver prints a failed entry's parameters for its error, and throws if it cannot read one that the server has typed as `bytea`.

**Fix.** Such a column's value goes as a text, which the server casts.

**Test.** `CopiedValuesTest`.
