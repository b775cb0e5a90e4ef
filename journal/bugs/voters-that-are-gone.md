# voters-that-are-gone

**Found by** the simulation: seed 713,232 did not recover within 25 terms.

**Cause.** A replaced root's earlier process was admitted to Raft's configuration and restarted, and so did the leader. All three roots answered and two were members, but the voters had no running majority. The roots waited ten terms for an election that could not succeed. Dead enforcers' reserves do not age meanwhile, and the fence then waited those out.

**Fix.** A root whose own configuration has no majority among the incarnations that answer starts over after two terms.

**A wrong guess.** I first let followers measure the reserves' time too, so that a new leader could count the time with none. The seed passed, but only because the change had moved its random draws. Switched on from the last leader's death, it failed as before.
It would also have made every signer look silent after an outage, so it was not kept.

**Test.** `MembershipTest`. With the fix alone on the earlier code, the seed's trace is the same up to second 150.9, where the roots now start over. It is acknowledged at 203.9, within the limit of 220.
