# migration-ends-without-roots

**Found by** reading, after [loads-note-no-position](loads-note-no-position.md).

**How it showed.** The roots left just as a declared migration committed. The start failed with "the control plane does not answer", as if nothing had been done.

**Cause.** The end of a declaration records a token in the roots.

**Fix.** The error says that the migration stands, and what is not yet witnessed. The start still fails, as the enrolment that follows needs the roots too. The next start serves the migrated rows.

**Not taken.** To record a token at each start. An operator's connection has no standby to ask, so after a crash that could put rows in doubt which a guard would have cleared.

**Test.** `OwnDatabaseTest.theRootsLeaveAsADeclaredMigrationCommits` failed without the fix.
