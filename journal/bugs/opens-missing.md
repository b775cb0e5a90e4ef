# opens-missing

**Found by** an independent tester (a model).

**How it showed.** Six blocks for want of a source or a declassifier were in no count, so the diff and the shadow said that nothing would open.

**Cause.** `Gate.reject` and `Declassification.block` wrote a record and counted nothing.

**Fix.** Every block is counted. Three new outcomes say what could open it: a source, a declassifier, or nothing. The replay judges each under the
candidate, and reports show all three as `blocked`.

**Still open.** Rows that a read of permitted rows leaves out are records and not flows, as before. A Kafka record with no label never shows as
opening, since that takes a cut-over too.

**Cost.** Control nodes must be upgraded before services, as an older warden rejects a report with an outcome that it does not know.

**Test.** `FlowCountsTest.blocksForWantOfASourceOrADeclassifierAreCountedAndTriedInShadow` and
`CopiesTest.blocksWithNoLabelOpenOnlyWhereTheNewSourceMayGo`.
