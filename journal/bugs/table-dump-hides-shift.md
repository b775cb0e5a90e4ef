# table-dump-hides-shift

**Found by** the author of the fix for [table-dump-hides-migration](table-dump-hides-migration.md).

**How it showed.** A migration dropped, renamed and added columns so that each name kept its place. One table was dumped and restored, and ads read a faith as `town`.

**Cause.** A dump renumbers columns, and nothing had met the migration.

**Fix.** `pmesh.before_dump`, which each printed command calls, now follows migrations first. A dump that skips it fails on such a table, from the policy that also stops partial dumps.

**Left.** No policy runs for a role with `BYPASSRLS`, or in an open table. Such a dump is covered only if it calls `before_dump`.

**Cost.** An operator's read-only transaction fails on a table until something has met its migration.

**Test.** `DumpedMigrationsTest.norOneThatLeavesAllColumnsInTheirPlaces`. Its other cases now dump past that check, so that they still test what a restore can tell. `alsoInADumpThatNoRowSecuritySees` is expected to fail: such a dump runs no code of the mesh, and has nothing that tells.
