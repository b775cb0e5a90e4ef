# Services may change topics' settings (open)

**Found by.** It was a known limit at 175101c.

**How it showed.** Any adapter can shorten the retention of any topic in the policy.

**Cause.** Opening a state lifts its changelog's retention, and all adapters share a principal.

**Fix.** None. The rights were gone through, and each is used: reading and writing the policy's topics, groups, transactional ids,
and that one change. Kafka's ACLs cannot allow one setting alone, and the policy does not say which topics are changelogs. Moving
the change to an admin's command would stop every program that opens a new changelog as the manual says. No code was tried.

**Cost.** None.

**Test.** `OpenBugsTest.anAdapterMayShortenAnyTopicsRetention` is expected to fail.
