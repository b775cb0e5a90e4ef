# A console session outlived its certificate

**Found by** an independent tester (a model), which saw it once.

**How it showed.** A browser stayed signed in for up to an hour after the certificate that got its link had expired.

**Fix.** A link and a session end with that certificate. An approval stays, as a signature does.

**Cost.** None.

**Test.** `SessionsTest.aPassEndsWithItsCertificate`.
