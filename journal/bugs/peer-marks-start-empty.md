# peer-marks-start-empty

**Found by** the developers (models), who listed it as known.

**How it showed.** A peer got a faith while it was listed as `stateless`. The word was taken back, and the faith came back public.

**Cause.** Nothing is noted of what a stateless peer is sent.

**Fix.** At each commit the roots note what each stateless entry admitted. When a name stops being stateless, its mark starts at all of that (`PeerMarks.atChange`). Readers load the marks again at each version.

**Not taken.** Noting the sends themselves would give stateless peers the two seconds' wait, and the refusals in an outage, that the word is there to avoid.

**Cost.** A peer that begins to remember holds all that it was allowed until it is `emptied`. Each process that reads from peers makes one more call to the roots for each version.

**Test.** `ExitsOpenBugsTest.whatAPeerGotWhileItPassedForStatelessComesBackLabelled`, which was expected to fail before, and `PeerLabelsTest`.
