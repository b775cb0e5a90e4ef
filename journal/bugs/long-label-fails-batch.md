# A long label made a batch too large

**Found by** an independent tester (a model).

**How it showed.** 10,000 small records with 80 categories were all rejected.

**Cause.** Batches are split on a guess of 64 bytes a label.

**Fix.** A piece that is still too large is compressed, as its labels repeat. To split by the real size would be wrong: the label can rise before a retry, and brokers know a retry only in the same pieces.

**Test.** `TruthfulBrokerTest.aLongLabelMakesNoBatchTooLarge`.
