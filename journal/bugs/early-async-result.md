# early-async-result

**Found by** an independent tester (a model).

**How it showed.** About one long poll or event stream in a hundred carried another request's religion to ads.

**Cause.** A value that comes before Spring has attached its handler waits in the `DeferredResult` or emitter, and the waiting request's thread sends it under its own label.

**Fix.** `SpringResults` marks the object with the giver's label. The taker gains it where Spring reads the waiting value. Taking it on entry to `setResultHandler`, as the finder suggested, would leave the race open: the value can come between the entry and Spring's lock.

**Cost.** One table entry for each such object that is given labelled data.

**Test.** `ServicesTest.aResultThatComesBeforeItsHandlerKeepsItsLabel` gives the value inside the controller, so it is always early.
