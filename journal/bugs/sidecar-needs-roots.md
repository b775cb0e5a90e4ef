# A new program behind a sidecar gets nothing while the roots are away

**Found by** [a run of the promise check](../sidecar.md#in-the-promise-check), at a load of 200. A model's first delivery came after 106 s, while the roots and its caller restarted slowly.

**Cause.** The roots must have a program's label before the program has the data. Otherwise another instance, or its next sidecar, would send that data on as public. So each category's first delivery is refused while they are away, as the manual says.

**Not explained.** 36 s of that stall came while all that it needs was up. That run was not repeated on a starved machine.

**A probe that stayed blocked.** An independent tester (a model) saw a public health probe blocked for 134 s, after the program had held a secret and restarted. No script survives.
By reading, that is the sidecar's rule and no stall: a service that is not stateless keeps its label until it is `emptied`, and one under `--uid` for the life of its pod. Probe the program's own port.

**Test.** `AbsentRootsTest` shows the refusal, and is expected to fail. Nothing shows the unexplained stall.
