# A stream kept the label of a request that had ended

**Found by** an independent tester (a model).

**How it showed.** A model opened a gRPC stream to ads with a public request's token. A later request wrote a faith to it, and ads got that.

**Cause.** The token was looked up once, and the request's label stayed in use after its end.

**Fix.** An ended request's view reads and raises the whole program's label (`Intake.View`), so it does not matter who still holds it.

**Cost.** A reply that comes after its request has ended raises the label of all later requests.

**Test.** `LastingLabelsTest.aStreamThatOutlivesItsRequestHasTheWholeProgramsLabel`.
