# paused-machine-keeps-lease

**Found by** a model that read the code. A virtual machine whose clocks all stand still in a pause, or a process that is revived from a checkpoint, goes on under the old policy.

**It is open, and no fix is possible in the holder or the fence.** Take a holder that has checked a write, and whose next instruction is the system call. In one run it goes straight on, and must be allowed to.
In another it is paused there, a tightening is acknowledged, and it is resumed. Its memory and clocks are the same in both, so it makes the same write. Any further check only moves the point of the pause.

So the fence would have to wait for that holder without limit, and one dead machine would then stop all tightenings. Even that fails for a checkpoint, whose original may have answered the fence.
Only a receiver can refuse such a write, and a plain exit checks nothing.

**Test.** `LeaseTest`, as an expected failure.
