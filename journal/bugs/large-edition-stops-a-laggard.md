# large-edition-stops-a-laggard

**Found by** an independent tester (a model): during an import, enforcers refused allowed work for up to 18 s.

**Cause.** Grants and signatures both had the new edition as their floor, and a signer cannot hand over one of more than 256 KB. Before panels, such an enforcer drew on its reserve.

**Fix.** A signer that cannot hand an edition over waits 4 s before it says that it is clear for it. Until it has said so, it signs with the asker's own edition as the floor. The fence then waits for the laggard, as it does for one with no panel.
The asker must be in touch with a warden, unless the signer is not either. Otherwise one that is cut off from the wardens alone would hold all fences for a minute, which is the limit.

| Not built | Why |
| --- | --- |
| Grants with the older floor | A warden's own grants for that edition end too, and a root that is clear cannot go back |
| Handing large editions over | Each enforcer would keep a second, signed copy of an import |

**Cost.** While a machine is lost, the fence of a large edition takes 4 to 5 s. The two fields are optional, and a process that ignores them stops as before.

**Test.** `HandOverTest`, and the simulation's runs with large editions. Without the wait, 7 of 8 runs had an early stop. With a signer that goes back on its word, 4 of 80 had a forbidden delivery, and so has the model (`WITHOUT_PROMISE`). No import was run against real enforcers with panels.
