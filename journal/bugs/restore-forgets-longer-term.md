# restore-forgets-longer-term (open)

**Found by** an independent tester (a model).

**How it showed.** The term was raised to 60 s after a backup, and the roots were restored with 5 s. The resume was acknowledged after 5 s, and a service that was
cut off sent under the old policy for 46 s more.

**Cause.** `Seeds.of` takes the longest term from the seed and the flags, though a lossy founding may have lost a longer one.

**The fix, not yet made.** A lossy founding sets the longest term to the limit, 60 s. No fence then ends within a minute of a restore. Each test that resumes would
wait that minute too, so it needs a way to lower the limit, and a run of all those tests.

**Test.** `SeedsTest`, which is expected to fail.
