# revoke-chases-newest-edition

**Found by** an independent tester (a model).

**How it showed.** With one slow warden and a withdrawal each second, `control revoke` timed out, though its own edition had long been fenced.

**Cause.** Each poll followed the newest edition.

**Fix.** The first answer names the edition, and the client asks for that one.

**Test.** `RevokedNodeTest.aRevocationIsFencedThoughALaterVersionIsNot`.
