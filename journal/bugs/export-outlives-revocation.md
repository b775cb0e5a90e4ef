# A revoked auditor's export went on

**Found by** an independent tester (a model). About 79,000 more records arrived, one of them made after the revocation.

**Cause.** The session was checked once, and its connection shows no certificate.

**Fix.** `Exchange` asks again before each write. That also covers signing out and the session's hour.

**Cost.** One lookup for each 8 KB. What is already in the socket's buffer still arrives.

**Test.** `EndedSessionTest`.
