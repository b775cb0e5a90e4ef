# K30, K31, K42 and K72: mended by the work on 0.2.0

All four were found by the developers (models), and mended in 3a39c74. That work was checked by itself; no test was seen to fail again for this list.

| Bug | How it showed | Cause and fix | Test |
| --- | --- | --- | --- |
| K30 | `*` over `unnest` of composites gave too few columns | The analysis cannot know their number. Such a statement is refused, with its cure. The cost is that one must name the columns. | `UnusualTypesTest` |
| K31 | Catalogue answers printed `public.` | The guard's search path differs from a client's. The views and metadata that print names now leave it out. `information_schema.views` may still differ; a tester saw that once. | `ValidSqlTest`, `SchemaListingTest` |
| K42 | A restarted root was not admitted for 15 s | The leader went on sending a snapshot to a predecessor that had died while it joined. See [losing a root](../losing-a-root.md). | `ReplicaTest.aNewcomerLostAtAnyStepMakesWayForItsSuccessor` |
| K72 | 20 seeds of the two-world test failed on PostgreSQL 18.6 | The test's own audit raised its callers. A million statements on 14.23 and on 18.6 then [passed](../two-worlds.md). They have not been run since the short paths of SQL were deleted. | `TwoWorldsTest` |
