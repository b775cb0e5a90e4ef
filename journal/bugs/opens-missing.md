# opens-missing

**Found by** an independent tester (a model).

**How it showed.** Six blocks for want of a source or a declassifier were in no count, so the diff and the shadow said that nothing would open.

**Cause.** `Gate.reject` and `Declassification.block` wrote a record and counted nothing.

**Fix.** Every block is counted. Three new outcomes say what could open it: a source, a declassifier, or nothing. The replay judges each under the
candidate, and reports show all three as `blocked`.

**Second fix.** A read of permitted rows counts each label that it leaves out, under an outcome of its own. A Kafka record with no label takes a cut-over to open, which no policy shows, so the replay names it as a gap.

**Cost.** Control nodes must be upgraded before services, as an older warden rejects a report with an outcome that it does not know.

**Test.** `FlowCountsTest.blocksForWantOfASourceOrADeclassifierAreCountedAndTriedInShadow`, `rowsThatAShadowWouldNoLongerLeaveOutAreCounted` and
`CopiesTest.blocksWithNoLabelOpenOnlyWhereTheNewSourceMayGo`.
