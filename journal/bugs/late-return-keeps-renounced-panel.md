# late-return-keeps-renounced-panel

**Found by** an independent tester (a model), by reading and then in the simulation. An enforcer was cut off for longer than its reserve, and returned. At the next outage of the control plane it stopped after about 4 s, while the others went on. Nothing forbidden passed.

**Cause.** Signers renounce a panel for good. Its holder learnt of that only from the roots' list of silent panels, which drops a panel with its reserve. So the holder got a new reserve with the old panel, for which no signer would sign. They still answered its greetings, and the roots counted the panel as whole.

My first scenario passed in all of 8 seeds. There the enforcer reached wardens and signers at once, and probably replaced the signers that it had just found unreachable. The bug shows when it reaches its signers first.

**To see it.** In `LossScenario`, isolate one enforcer for 100 s while editions follow each other, keep it from the wardens for 12 s more, wait, and begin an outage. It stopped early in 3 of 4 seeds. So it did in one run of nine real enforcers, where it alone refused work for 11 s of a 14 s outage.

**Fix.** In `HeldReserve.add`, an enforcer that gets a reserve while it has none asks for the same signers under a new number. The roots keep an entry for longer than its holder keeps the reserve, so no dropped entry goes unnoticed.
It is the step that an enforcer already takes when it finds its panel listed, so the protocol has no new message or rule.

**Test.** `LateReturnTest`. Seeds 1, 2 and 4 fail without the fix. It was not repeated with real processes.

## The scenario that held the fix up

With the fix, the simulation's seed 61 ended with "an enforcer delivers nothing", so d7b83b7b was taken back. A second model, which wrote neither the fix nor the scenario, found the scenario wrong.
The trace now names each edition's version. Version 3 allows nothing, and the recovery's editions 7 to 17 are all of version 3: each change was drawn as a choice, which cannot lift a policy. Each was acknowledged within 0.2 s. **No enforcer was allowed to deliver.**

The recovery now calls `RootProcess.loosen`. While the leader's edition allows nothing, that makes the one change which lifts this: a policy, or else grants. In every other state it draws as before. The limit of 25 terms and all that the end of a run demands are unchanged.

| Check | Result |
| --- | --- |
| A holder that never fetches a missed edition, seeds 1 to 50 | Caught in 44, by the old scenario and by the new |
| Seeds 1 to 1,500 with the fix | No violation, and every mark reached |
| The model `cosigners` with `RENOUNCING` | Holds, and fails without each of its three parts. It checks safety, and is unchanged |

## The independent check of that step

An independent tester (a model), who wrote neither, found that **the old step was wrong, and that the new one is as strict.**

| Check | Result |
| --- | --- |
| Seed 61 with the old step | Fails again. Every edition of the recovery allows nothing, so a delivery would itself have been a violation |
| The same with the new step | Version 4 is committed at 98.0 s and acknowledged at 98.1 s, and the run passes |
| A holder that never holds again once it has had an edition that allows nothing, seeds 1 to 50 | Caught in the same 47 by both steps, in 46 as "an enforcer delivers nothing" |
| Seeds 7,001 to 7,200 with the fix | No violation |

That fault was chosen because it shows only in the state where the two steps differ. A first try at it covered only one of the two places where a holder holds. Both steps caught that in the same 8 seeds.
Seed 61 had only 13 s of its 50 left for those draws, because the roots were founded anew at 71 s, and a fence then waited out a reserve of 24 s.

The fix itself was read for safety. The roots keep the old panel on record until the holder no longer lists it as kept, and the holder draws under the new number only once a reserve names it. So a fence reckons with both.
