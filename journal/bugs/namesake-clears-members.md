# namesake-clears-members

**Found by** an independent tester (a model).

**How it showed.** `cities: none`, meant for a topic, cleared the members of all that a sidecar's service of that name had read.

**Cause.** A bare name stood for both, and the word covered what the program had been given.

**Fix.** A policy is rejected if `none` or `aggregates` stands for things of two kinds. The word never covers what a sidecar has handed over.

**Cost.** Such a policy needs a qualifier at its next change.

**Test.** `NamesakesTest` and `EverydayToolsTest.aProgramHoldsTheMembersOfTheRowsThatAScanGaveIt`.
