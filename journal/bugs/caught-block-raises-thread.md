# A block that is caught outside its scope blocks later requests

**Found by** rerunning the cases of [pipelined-write-skips-consent](pipelined-write-skips-consent.md) and [sqlclient-drops-member](sqlclient-drops-member.md) after their fixes.
No row of the withdrawn member arrives now. But only 1 of a consenting member's 10 does, so both cases still fail.

**Cause,** as far as it is known. The loop joins a stage, and catches its `CompletionException` after the scope has closed. The agent then gives the loop's variables the blocked member.
A copy of the second case that handles the block inside the scope passes. Whether 135fd41f does the same was not tried.

**It is open,** with no test yet.
