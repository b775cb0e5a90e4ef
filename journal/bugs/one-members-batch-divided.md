# A batch of one member's records is blocked needlessly

Found by the developers (models), in the first runs with `--consent`. It is open.

**How it showed.** The demo's traffic with `--consent`, at 25 requests a second, had 18 needless blocks. The five that the checker quoted were writes to `tastes` by a batch whose records all had one actor. The audit's rule for such writes was that a batch is done again member by member.

**Cause,** as far as it was read. Those records also hold what was read of another member. `Gate.tryMix` then blocks the write if the work can be divided, and a batch of two records can be, although it has one member already.
The records come again one by one and pass, so nothing is lost. Each such batch costs an audited block and a second try.

**Fix.** None yet. A batch whose records are all filed under one member should not count as divisible. Tidewell emits `match_signals` in pairs after reading another's tastes, so it will meet this.

**Test.** None. `FleetTest` leaves that consumer out.
