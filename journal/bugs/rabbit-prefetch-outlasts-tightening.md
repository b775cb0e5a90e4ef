# rabbit-prefetch-outlasts-tightening

**Found by** an independent tester (a model).

**How it showed.** A RabbitMQ listener went on getting faiths after a tightening had taken them from its service.

**Cause.** The only check was at the socket's read, and the client fetches ahead. The listener also ran if its route could not be entered.

**Fix.** Before each delivery, the process's floor and the route's source are checked against the service. A denied message waits until it is allowed. To close the channel was rejected, since messages that need no acknowledgement would be lost at once.

**Its price.** One check for each labelled delivery. Such listeners pause while there is no lease.

**Test.** `RabbitTest.aMessageThatWasFetchedAheadWaitsWhileTheServiceMayNotHaveIt`.
