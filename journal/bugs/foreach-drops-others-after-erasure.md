# One erasure kept other members' entries from ads

**Found by** an independent tester (a model).

**How it showed.** A timer emitted six members' entries with `KeyedState.forEach`. After the second was erased, only the first reached ads, at each run and for good.

**Cause.** The caller gains each key's member, and each entry's zone starts from the caller's. Her key outlives her value, and the order went by categories alone. A plain withdrawal did the same.

**Fix.** An erased member's key adds its categories and no member: it has no value whatever it had, so it tells nothing of her. Among entries with as many categories, those whose member refuses fewer purposes come first. An order takes no label away.

**Left.** A member who refuses a purpose still keeps it from entries with more categories, and from members who refuse as many others. To visit all who refuse last would give a public entry the categories of the rest, and under `opt_in` that is nearly everybody. Over eight members, batches-block-others applies.

**Cost.** Where the policy asks for consent, a visit looks up each key's member once more.

**Test.** `ErasedRecordsTest.neitherHerErasureNorAWithdrawalKeepsTheOthersEntriesFromAds`.
