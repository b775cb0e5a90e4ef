# Behind a sidecar, no transaction committed while new members kept coming

**Found by** an independent tester (a model).

**How it showed.** At 50 records a second, each of another member, none of 1,000 was committed in 20 s.

**Cause.** A commit wanted each record to have the program's whole label, members included, and clients fetch ahead.

**Fix.** It compares what a header keeps, as the Java adapter does.

**Cost.** On a topic that is not under `subjects`, each of the first nine members can still abort one.

**Test.** `TruthfulBrokerTest.aTransactionStandsThoughItsProgramGetsAnotherMemberBeforeTheCommit`.
