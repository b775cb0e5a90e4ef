# sidecar-restart-forgets-members

**Found by** an independent tester (a model).

**How it showed.** A program had a record of a member who then withdrew. After its sidecar's restart, that data reached ads: it had no category, or the service was under `subjects` as `none`.

**Cause.** Only the sidecar's memory knew that the program had members' data. The roots kept categories, which `none` made nobody's.

**Fix.** Before the first delivery of members' data under a version, the sidecar notes that in the run's entry, and for a service that is not stateless under a key of the service. Later sidecars take it for unknown members', whatever `subjects` says.

**Not taken.** The peer's mark cannot carry it: a category there already reads as unknown members, and `none` would then mean nothing.

**Left.** Another running instance hears of it within 30 s. A restore of the roots loses the service's key until a sidecar that had such data delivers more.

**Cost.** One or two commits for each sidecar and version, where the policy has consent.

**Test.** `LastingMembersTest`.
