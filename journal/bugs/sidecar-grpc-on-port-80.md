# A gRPC channel to `SERVICE:80` failed behind a sidecar

**Found by** an independent tester (a model), at 135fd41f, when the sidecar's own benchmark failed and then did not exit. Nothing leaked.

**Cause.** The proxy chose a tunnel's protocol by its port. Node's `fetch` tunnels HTTP/1.1 to port 80, so that port meant HTTP/1.1 and every other meant gRPC. HTTP/1.1 in a tunnel to port 8080 failed for the same reason.

**Fix.** The client's first four bytes decide. The head of a `CONNECT` is read without reading ahead, so a client need not wait for the answer. A sidecar with no gRPC still refuses port 443 at once, since a client of TLS could not read a later refusal.
The benchmark now exits on a failure, where its servers' threads kept it alive.

**Wrong guess.** That gRPC clients never name port 80, as their default is 443.

**Tests.** `PythonGrpcTest.aChannelMayNameThePortOfHttp`, `PythonHttpTest.aTunnelMayNameAnyPortAndItsClientNeedNotWait`.
