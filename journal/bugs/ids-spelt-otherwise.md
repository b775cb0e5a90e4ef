# ids-spelt-otherwise

**Found by** an independent tester (a model).

**How it showed.** Data under `001`, or under a UUID with no hyphens, reached ads after that member had withdrawn.

**Cause.** Each spelling had a key of its own.

**Fix.** A plus sign, zeros before a number or after its point, and a UUID's case and hyphens do not change a key, in Java or SQL. To refuse them would shut out every store that pads its ids.

**A wrong guess.** The first fix erased all spellings of a key, and so lost the rows of `007` if that was another member than `7`. An erasure now keeps to the form that was given, records it for repeats, and names the other forms that it finds.
A list of spellings also missed UUIDs in mixed case.

**The price.** Erasing a number or a UUID reads all of each text column under `subjects`.

**What is left.** `007` and `7` share their choices. If they are two members, the grant of one undoes the other's withdrawal, and keeps her erasure from being repeated. `7,000` and `7E+03` are texts.

**Test.** `WithdrawnMembersTest.aWithdrawalAndAnErasureFindHerHoweverAColumnSpellsHerId` and `ConsentTest.anIdHasOneKeyHoweverItIsGiven`.
