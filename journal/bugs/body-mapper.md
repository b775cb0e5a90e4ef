# body-mapper

**Found by** an independent tester (a model).

**How it showed.** The function of `BodySubscribers.mapping(ofInputStream(), parse)` logged a reply with religion and wrote it to an unlisted file.

**Cause.** `ResponseBody.getBody` called the application in no zone.

**Fix.** It binds the zone. So does the cancelling of a request's publisher, which had the same mistake.

**Cost.** None.

**Test.** `StreamedBodiesTest.aMappingFunctionRunsInTheCallersZone`.
