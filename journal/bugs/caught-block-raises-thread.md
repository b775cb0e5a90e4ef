# A block that is caught outside its scope blocks later requests

**Found by** rerunning the cases of [pipelined-write-skips-consent](pipelined-write-skips-consent.md) and [sqlclient-drops-member](sqlclient-drops-member.md) after their fixes.
No row of the withdrawn member arrived. But only 1 of a consenting member's 10 did, so both cases still failed.

**Cause.** A variable has the label of the zone that set it, unless it holds a block. A stage's `join` wraps the block in a `CompletionException`, which the closing of the scope keeps in a variable.
The test of its cause then labelled the next statement, which chose the next member.

**Fix.** The JDK's two wrappers count as the block itself, if their message is only their cause's.

**Test.** `VariablesTest.aBlockThatIsJoinedAndCaughtOutsideItsScopeLeavesTheNextRequestAlone`.
