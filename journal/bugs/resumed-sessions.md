# A resumed TLS session got past the check of certificates

Found by an independent tester (a model).

**How it showed.** A client whose certificate had expired, or whose authority was removed, was served by the engine, the console and a control node.

**Cause.** Only the trust manager checks a certificate, and resumption skips it.

**Fix.** Nothing is resumed. The trust manager invalidates each session of the JDK. `FullHandshakes` turns off BoringSSL's tickets and cache for gRPC and the audit's frames.

**What was wrong on the way.** Invalidating was not enough for the JDK's client under TLS 1.3, which resumes a copy of the session. It keeps no ticket if its cache would outlast seven days, so the timeout is eight. The first test then passed while the engine still resumed: it stores the peer's identity with the session, whereupon the JDK's server sends a new ticket, invalid or not. Servers got the same timeout, and the test does as the engine does.

**Cost.** Every reconnection is a full handshake. That was not measured.

**Test.** `ResumedSessionsTest`, for TLS 1.2 and 1.3. The JDK's four cases failed with its part of the fix taken out, and gRPC's two with tickets and the cache left on.
