# silent-warden-slows-resume

**Found by** an independent tester (a model), as a fault of a new fix.

**How it showed.** With one frozen warden a resume took 37 to 62 s, where it had taken 9 s.

**Cause.** Each reading of the counts waited ten seconds for that warden, and each of the client's attempts began anew.

**Fix.** The resume first asks all wardens something trivial, and leaves out one of a cell that is silent for a second. The other two hold every confirmed record.

**Test.** Only the tester's script, since a test would have to time it.
