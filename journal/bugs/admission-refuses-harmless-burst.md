# Admission refused most of a harmless burst

**Found by** an independent tester (a model).

**How it showed.** Of 700 calls at once that each take 3 s of their 30, a quiet server admitted 256.

**Cause.** A surge counted as overload once more calls were open than recent answers had earned places, and a quiet method has earned none.

**Fix.** That must now last for a sixteenth of the deadline. Until then a burst and an overload look the same.

**Cost.** A real surge is shed that much later, which is 62 ms for a deadline of 1 s. The simulated surges keep their limits; no real one was measured. A burst that goes on arriving for longer is still cut.

**Test.** `OverloadTest.aBurstOfCallsThatWaitWellWithinTheirDeadlineGetsIn`.
