# stalled-root-hides-revocation

**Found by** an independent tester (a model).

**How it showed.** A follower's disk hung. The brokers that talked to it never heard of a revocation, and the command exited 3.

**Cause.** That root passed their counts on to the leader, and answered from its own old state. So they never turned to another.

**Fix.** A root that counts as stalled, which takes ten seconds, refuses the witness's call.

**Test.** Only the tester's script, since it takes a frozen file system.
