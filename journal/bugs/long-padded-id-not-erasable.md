# long-padded-id-not-erasable

**Found by** an independent tester (a model), by reading.

**How it showed.** The member `001234567890123456` could not withdraw or be erased. Nor could `-07` or `77.000`.

**Cause.** [A padded number's key](ids-spelt-otherwise.md) has no room for them, so they were refused as ids. That is safe only for a grant.

**Fix.** Such an id refuses under its plain number, which its refusal binds anyway. An erasure records the padding, as earlier releases did, and deletes only the rows that are spelt so.

**Not taken.** A hashed key of its own could not be found from the plain number, so a withdrawal under one would not bind the other.

A grant under the plain number then lifted that refusal: see [long-padded-ids](long-padded-ids.md).

**Cost.** Their data never reaches a purpose with consent, and the plain number counts as erased too, though its rows stay.

**Test.** `WithdrawnMembersTest.aPaddedIdWithNoKeyOfItsOwnCanWithdrawAndBeErased`, and `ManyMembersRowsTest.aPaddedIdWithNoKeyOfItsOwnNeverFollowsThePlainNumbersChoice`.
