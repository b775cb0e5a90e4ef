# kafka-former-owner-fences-new-owner

**Found by** an independent tester (a model). It came with [the fix that fences a former owner](former-owner-rolls-state-back.md).

**How it showed.** While a former owner hung in its handler and its timer went on, 33 of 58 writes of the new owner's timer failed.

**Cause.** Each `get` or `put` of the former owner took the shared transactional id before it asked the group, and so fenced the new owner.

**Fix.** Once the group has turned it down, it is refused without asking, until its consumer has polled again.

**Cost.** None. Its first try still fences the new owner once, who takes the id back and repeats the write.

**Test.** `StateOwnerTest.aFormerOwnersTimerIsRefusedOnceTheNewOwnerHasOpenedTheState` failed without the fix.
