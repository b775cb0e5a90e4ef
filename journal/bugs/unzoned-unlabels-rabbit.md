# unzoned-unlabels-rabbit

**Found by** an independent tester (a model), on a real RabbitMQ.

**How it showed.** Under `route:unzoned`, a confirm listener wrote to a `FileSink`. A faith that a request then fetched by `basicGet` was public, and reached ads.

**Cause.** The listener ran on the client's reader thread, which kept the zone that all work in no zone shared. A thread in a zone is taken to read for itself, so the process's floor did not rise.

**Fix.** `route:unzoned`, which no release had, is taken out: such a listener is refused until it enters a route. An observing service has the same shared zone, so a socket's read in it now raises the whole process.

**Its price.** Other libraries' callbacks must enter a zone themselves.

**Test.** `ObservedExitsTest.aReplyThatIsReadOutsideARequestMayBeForAny`.
