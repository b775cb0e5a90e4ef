# catalog-shows-default

**Found by** an independent tester (a model).

**How it showed.** A migration added a column whose default read a faith. Ads selected that value from `pg_attribute.attmissingval`.

**Cause.** PostgreSQL computes a default that is not volatile once, and keeps it there for the old rows. The guard showed every column of that catalog.

**Fix.** It shows a list of columns, in which `attmissingval` is null. `atthasmissing` is false, since it tells whether that value was null. A reading of the other listed catalogs found no further value that comes from rows: defaults,
checks and views are stored as written, and the counts of `pg_class` were hidden already.

**Test.** `DescriptionsTest.catalogHidesWhatADefaultGaveToOldRows`.
