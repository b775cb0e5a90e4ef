# restore-forgets-address-mark

**Found by** an independent tester (a model), as a fault of a new fix.

**How it showed.** After a restore of the roots, a cache gave religion back unlabelled under [its other name](two-entries-one-peer.md).

**Cause.** A resume made up only for the entries' marks, and the audit's counts have no addresses.

**Fix.** Each flow to a `net:` name that the audit has counted since the backup marks every address with that port, until the sender's entry is `emptied`.

**Cost.** After a restore, peers on one port share those labels.

**Test.** `PeerLabelsTest.whatTheAuditCountedForOneNameMarksEveryAddressOfItsPort`.
