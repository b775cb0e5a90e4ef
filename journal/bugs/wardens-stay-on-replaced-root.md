# wardens-stay-on-replaced-root

**Found by** an independent tester (a model), as a variant of wardens-miss-replaced-root.

**How it showed.** A root was cut off from the other roots, but not from the wardens, and was replaced at a new address. All looked healthy.
The loss of one more root then stopped all traffic.

**Cause.** A warden moved its line to the roster's address only if the old one was silent. The old root went on answering, with grants that did not count.

**Fix.** A line also moves once its root has answered for a second as an incarnation that the roster lacks. That holds at an unchanged address too,
for a host name that has moved, unless the process has never served: that one is only waiting for its admission.

**Cost.** A root that has served and then starts over is dialled anew about once a second, from when the roster drops it until it serves.

**Test.** `ReplacedRootsTest.wardensLeaveAReplacedRootThatStillAnswersThem`. No test moves a host name, and the simulation does not run this code.
The test was not run without the fix. The finder's script passes.
