# late-return-keeps-renounced-panel

**Found by** an independent tester (a model), by reading and then in the simulation. An enforcer was cut off for longer than its reserve, and returned. At the next outage of the control plane it stopped after about 4 s, while the others went on. Nothing forbidden passed.

**Cause.** Signers renounce a panel for good. Its holder learnt of that only from the roots' list of silent panels, which drops a panel with its reserve. So the holder got a new reserve with the old panel, for which no signer would sign. They still answered its greetings, and the roots counted the panel as whole.

My first scenario passed in all of 8 seeds. There the enforcer reached wardens and signers at once, and probably replaced the signers that it had just found unreachable. The bug shows when it reaches its signers first.

**To see it.** In `LossScenario`, isolate one enforcer for 100 s while editions follow each other, keep it from the wardens for 12 s more, wait, and begin an outage. It stopped early in 3 of 4 seeds. So it did in one run of nine real enforcers, where it alone refused work for 11 s of a 14 s outage.

**A fix that was tried, and is not in.** It is d7b83b7b, with its test. In `HeldReserve.add`, an enforcer that gets a reserve while it has none asks for the same signers under a new number. The roots keep an entry for longer than its holder keeps the reserve, so no dropped entry goes unnoticed. All 4 seeds then passed.

But the simulation's seed 61, which passes without it, then ends with "an enforcer delivers nothing". In its trace, each change of the recovery is drawn as a choice, and none lifts a policy that allows nothing. So the scenario seems at fault, and any change of timing can bring that out. It must be mended, and that checked independently, before the fix goes in.
