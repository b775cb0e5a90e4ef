# An answer was far larger than the client allowed

**Found by** an independent tester (a model).

**How it showed.** A consumer with a limit of 1 MB never got past a compressed topic's first records.

**Cause.** The limits were applied to packed bytes, and the sidecar answers unpacked.

**Fix.** It counts unpacked records against the limits of the request and of each partition. Only an answer's first record may exceed them.

**Test.** `TruthfulBrokerTest.anAnswerKeepsToTheClientsLimitOnceUnpacked`.
