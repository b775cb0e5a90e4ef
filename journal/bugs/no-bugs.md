# Entries of the list that are no bugs

Each is a refusal that the promises allow, a stated failure of a trusted part, or speed.

| Entry | What | Why it stays |
| --- | --- | --- |
| K43 | With one root of three down, a restart of another stops traffic until the third starts. So with brokers. | A restarted root cannot tell whether its disk is old, and the one that runs may have missed a tightening. Going on would serve an old policy: `RootFaultsTest.twoRootsThatMissedATighteningDoNotReviveTheOldPolicy` shows both halves. Five roots bear this. |
| K44 | The kernel timer kills a process that is paused past its lease in a write | That is the fence at a plain exit. The other outcome is a forbidden write after the acknowledgement. |
| K56 | Off 64-bit Linux there is no such timer | The second promise assumes Linux for plain exits, and says so. |
| K59 | A clock that drifts by 1% or more stretches a lease | Every lease assumes a bound on drift. This one is stated with the fence. |
| K62 | The full job ran at a fraction of Tidewell's rate | Speed. The README has the figures. |

K38 was the manual alone: four stale statements, about future stubs, a frozen call to a plain peer, the number of counted flows and the agent's cost.
