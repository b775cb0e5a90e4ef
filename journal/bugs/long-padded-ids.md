# long-padded-ids

**Found by** the developers, as what [long-padded-id-not-erasable](long-padded-id-not-erasable.md) left.

**How it showed.** `001234567890123456` withdrew, `1234567890123456` granted, and the first one's rows reached ads.

**Cause.** A padded number of over 15 digits has no key of its own, so its refusal is filed under the plain number's.

**Fix.** Rows under such an id have no member, as a header or key with it had none, so no choice opens them. Nor does the plain number's grant end its erasure.

**Cost.** Their data never reaches a purpose with consent.

**Test.** `ManyMembersRowsTest.aPaddedIdWithNoKeyOfItsOwnNeverFollowsThePlainNumbersChoice`.
