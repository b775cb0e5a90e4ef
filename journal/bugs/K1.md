# A power cut could undo half of a renewal

Found by the developers (models), who listed it as known.

**How it showed.** By reading: the key and the certificate were renamed one by one, and the folder was not synced.

**Cause.** Two files cannot be renamed at once. 3a39c74 synced the folder and named a mismatch, but a cut between the renames still left a folder that no process could start from.

**Fix.** The new certificate is first stored as `cert.next.pem`. A start that finds a mismatch moves it into place if it fits the key.

**Cost.** One more synced file for each renewal.

**Test.** `MutualTlsTest.aRenewalThatWasCutShortLeavesTheOldPairOrTheNew`. It failed when a start did not finish the renewal.
