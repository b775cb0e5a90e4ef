# `status` passed a shard that could not fail over

Found by an independent tester (a model).

**How it showed.** It exited 0 with a standby frozen, or without its keeper.

**Cause.** Either standby confirms the probe, and nothing asked the keepers.

**Fix.** Both standbys must reach the probe. The primary's keeper names standbys that cannot vote in its session's `application_name`, where the check reads it.

**Cost.** Up to 8 s more on such a shard.

**Test.** `UnfitStandbysTest.aFrozenStandbyIsReported` and `aStandbyWithoutItsKeeperIsReported`.
