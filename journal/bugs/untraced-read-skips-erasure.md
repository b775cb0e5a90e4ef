# An untraced statement read erased members' rows

**Found by** an independent tester (a model). After a dump's load, an observing service got her row with `FROM ONLY`, and 55000 without.

**Cause.** An untraced statement learns its tables only after it has run, and never asked whether they owe an erasure.

**Fix.** It asks the same code as a traced one, before anything is delivered or committed.

**Cost.** None for traced statements.

**Test.** `UntracedTest.aTableIsRefusedOnceAnErasedMembersRowIsBack`.
