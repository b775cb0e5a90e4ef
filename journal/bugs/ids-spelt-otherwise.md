# ids-spelt-otherwise

**Found by** an independent tester (a model).

**How it showed.** Data under `001`, or under a UUID with no hyphens, reached ads after that member had withdrawn.

**Cause.** Each spelling had a key of its own.

**Fix.** A plus sign, zeros before a number or after its point, and a UUID's case and hyphens do not change a key, in Java or SQL. To refuse them would shut out every store that pads its ids.

**A wrong guess.** The first fix erased all spellings of a key, and so lost the rows of `007` if that was another member than `7`. An erasure now keeps to the form that was given, records it for repeats, and names the other forms that it finds.
A list of spellings also missed UUIDs in mixed case.

**The price.** Erasing a number or a UUID reads all of each text column under `subjects`.

**What that left.** `007` and `7` shared their choices. If they were two members, the grant of one undid the other's withdrawal, kept her erasure from being repeated, and under `opt_in` spoke for both.

**The second fix.** Nothing can tell whether they are one member, so the rule must be safe for both answers: the refusal of either binds both, and a grant counts only for its own.
A padded number has a key that holds the number and the padding, so a check finds the one from the other. Choices, labels and the audit keep their formats.

| Weighed on paper | Why not |
| --- | --- |
| Text ids are exact | That is the first bug again |
| One key, and each choice remembers its spelling | A check cannot see the data's spelling, so under `opt_in` the grant of 7 still admits `007` |
| The policy says what kind ids are | The default must then refuse every store that pads its ids, and a wrong entry leaks |
| The data of `007` names two members | She would have to grant under both ids |

**Its price.** The key has room for 15 digits, 20 zeros before them and two after the point. Any other padded number is no id: it [can only refuse](long-padded-id-not-erasable.md), and its data has unknown members.
One hashed key in 64 looks like a padded number of 50 random bits, which costs it one more lookup. Choices that were made under a padded id before this fix stand under the plain number.

**Test.** `ConsentTest.aGrantUndoesNothingThatWasChosenUnderAnotherPadding`, `WithdrawnMembersTest.aGrantCountsOnlyForTheIdAsItIsWritten` and `aWithdrawalAndAnErasureFindHerHoweverAColumnSpellsHerId`.
