# recreated-view-internal-error

**Found by** an independent tester (a model), with a script on a real cluster.

**How it showed.** A view was dropped and made again after a repeatable-read transaction had its snapshot. That transaction's use of it failed with XX000.

**Cause.** The fix of [migration-stall](migration-stall.md) prints views in the caller's snapshot, which still showed the dropped one.

**Fix.** Views that the present catalog lacks are left out. Not by `to_regclass`, which fails on a schema that the guard may not use.

**Cost.** None.

**Test.** `SchemaChangeTest.oldSnapshotDoesNotBringBackAViewsFormerDefinition`.
