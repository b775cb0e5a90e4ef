# Saved sessions were lost once an earlier enforcer's credentials had been collected

**Found by** `SavedSessionsTest`, in which three cases failed in one run on a crowded machine: after a restart, the session was gone.

**Cause.** Locked attributes are tried against the keys of a weak set of credentials, through a stream. Such a set counts entries that have been collected, so the stream ended short of its size and threw. Tomcat then dropped every session, and deleted the file.

**Wrong guesses.** Slowness, and a label on the loading thread. Runs at a quarter of the speed passed, and the exception had been withheld from the log. The hint was that the failed run had one warning fewer about old credentials than a good one.

**Fix.** The set is iterated. A search found no other stream over a weak collection.

**Cost.** None. **Test.** `SavedSessionsTest.credentialsThatHaveBeenCollectedDoNotKeepSessionsFromLoading`, seen to fail without the fix.
