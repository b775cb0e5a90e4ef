# A block committed an input before its other outputs were stored

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** A transactional handler sent a receipt through a second producer and was then blocked. The input was committed,
and a kill lost the receipt.

**Cause.** Only a commit waited for the call's other sends. Parking a record had the same gap.

**Fix.** `Delivery.failed`, through which every call that throws passes, waits for them before it counts the record as done. If
one is lost, the input comes again.

**Cost.** A blocked or parked call waits for its sends.

**Test.** `InputLastTest.aCallThatThrowsIsDoneOnlyOnceItsOtherSendsAreStored`.
