# sidecar-makes-aggregate

**Found by** an independent tester (a model).

**How it showed.** Once a stateless sidecar had seen nine members, a withdrawal no longer stopped one member's record.

**Cause.** All deliveries add up to one label, which dropped the names at the ninth.

**Fix.** It keeps them: see [named members](../many-members.md).

**Cost.** Work that passes no token on is blocked for that purpose once any of those members withdraws, until the sidecar restarts.

**Test.** `ManyMembersTest`, and `dataOfManyMembersIsStoppedByTheirOwnWithdrawalsAlone` in the sidecar's contracts.
