# show-misses-other-spelling

**Found by** an independent tester (a model).

**How it showed.** After `0042` withdrew, `consent show 42` said "not allowed, by default", with no choice on record.

**Cause.** The verdict went by all spellings, and the rest by one key.

**Fix.** All of the report goes by the spellings that bind her, and the history names each.

**Cost.** One search of the audit for each such spelling.

**Test.** `ConsentCommandsTest`.
