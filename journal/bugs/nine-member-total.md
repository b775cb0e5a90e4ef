# nine-member-total

**Found by** the developers, while mending [regrouped-export-outlasts-withdrawal](regrouped-export-outlasts-withdrawal.md).

**How it showed.** `sum(CASE id WHEN 3 THEN ascii(name) * 100 ELSE 1 END)` over twelve members gave one's initial away, and outlasted her withdrawal.

**Cause.** A total was an aggregate once nine members added anything to it.

**Fix.** Each arm of a `CASE` in a total counts as a total of its own. One that eight members or fewer take names them.

**Cost.** One more hidden column for each arm, only for readers that need consent.

**What is left, and why no rule closes it.** `sum(x)` and `sum(x) FILTER (WHERE id <> 3)` are each a total over many, and must stay usable through withdrawals. Their difference is her value, and a program can take it in Java from two queries.
So any rule that keeps totals usable passes it. Arithmetic that weighs one member, as with a cast of a comparison, is the same. She had consented when they were read. This is `totals-differ-by-one`.

| Weighed on paper | Why not |
| --- | --- |
| Only bare columns make aggregates | `sum(price * count)` would end at anybody's withdrawal, and the difference remains |
| Name a member who adds most of the total | `ELSE 1000` hides her |

**Test.** `WithdrawnMembersTest.aTotalOutlastsAWithdrawalOnlyIfItIsOfMoreThanEightMembers`. The rest is in `MembersOpenBugsTest`, expected to fail.
