# restored-dump-counts-as-old-primary

**Found by** an independent tester (a model).

**How it showed.** With no superuser, a dump on a new server was refused as replaced if the database had ever failed over.

**Cause.** An owner sees no files, so servers were known by name and timeline. Every new one is on timeline 1, as the first primary was.

**Fix.** Their names have the system identifier too. Earlier marks still match by the name without it, so a failover from before the upgrade still needs `pmesh.touch()` there.

**Cost.** None.

**Test.** `OwnersRecoveryTest.aDumpOnANewServerIsNoFormerPrimary`.
