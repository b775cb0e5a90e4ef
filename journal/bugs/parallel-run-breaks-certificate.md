# Instances that started together ruined their credentials

Found by an independent tester (a model).

**How it showed.** The folder ended up with one instance's key and another's certificate, for good.

**Cause.** The lock held only within one JVM.

**Fix.** Issuing, and making an authority, take a file lock. A local cluster issues a pair that does not match again.

**Cost.** Each such folder has a file `.lock`.

**Test.** `MutualTlsTest.processesThatFirstNeedCredentialsTogetherShareOnePair`. It releases four processes at once, which does not force the race.
