# A record that was blocked at a batch's last check was not reported

**Found by** an independent tester (a model), at 927229e1 with seed 4814. One acknowledged record was neither handled nor audited by its offset, and `onBlocked` never heard of it. Nothing leaked.

**Cause.** A batch got two verdicts. The first went by the policy's edition, and had a forbidden record screened again. The second went by the members' newest choices, which an enforcer follows a moment before it holds their edition.
It was meant only to count, so it named no offset, and its exception passed for the handler's own.

**Fix.** `Backlog.stands` gives the only verdict, with the code that screens. A late block is therefore reported like any other. Counting can no longer block.

**Wrong guess.** The test first expected one audit record. A batch whose bytes a deserializer has had is fetched again, so its block is audited again, under the same offset. `onBlocked` hears of it once.

**Test.** `MembersRecordsTest`.
