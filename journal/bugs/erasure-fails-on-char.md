# erasure-fails-on-char

**Found by** an independent tester (a model).

**How it showed.** An erasure failed as a whole if a column under `subjects` was a `char(n)`.

**Cause.** That type was not among those that can name a member.

**Fix.** It is, without its padding. A value under a cast to `char` names no member, since that cast cuts it to one character.

**Test.** `WithdrawnMembersTest.aWithdrawalAndAnErasureFindHerHoweverAColumnSpellsHerId`.
