# A long lease term, once used, delayed fences for ever

**Found by** an independent tester (a model). After a change from 40 s to 5 s, a tightening that followed a rolling restart still took 30 s.

**Cause.** A new incarnation waits out the longest term ever used, and nothing lowered that figure.

**Fix.** A root that has been a member for the longest term commits that this epoch has outlasted it. The founders had all stopped granting
before then, and they are a majority, so no older lease is left. The command names its epoch, so a late copy does nothing in the next.

**Cost.** A new command, which roots of 0.1.0 ignore. The simulation has one term for each run, so it does not reach this.

**Test.** `LedgerTest.aLongerTermIsForgottenOnceThisEpochHasOutlastedIt`.
