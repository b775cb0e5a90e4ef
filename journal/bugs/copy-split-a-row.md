# A load split a row at a stray line break

Found by an independent tester (a model).

**How it showed.** A file with one column and a carriage return inside a value gave two rows for it. psycopg2's `copy_from` failed, and so did a load into an identity column.

**Cause.** Any kind of line break ended a row. Of escaped strings, options took only a tab. The load's inserts did not override identities, as PostgreSQL's `COPY` does.

**Fix.** Each line must end as the first did, as in PostgreSQL. The other two forms work. `CopyTest` and `EverydayToolsTest` have the cases.
