# grpc-debug-log-has-payloads

**Found by** an independent tester (a model).

**How it showed.** With Logback at its defaults, a gRPC server logged a faith's bytes.

**Cause.** Netty logs each frame in no zone, and such a thread passed for one with no data.

**Fix.** The text of a transport's events below INFO is withheld, and that of a wire logger at any level. A check against all that the process has held would not do: a frame is logged before its label is read, so the first faith would pass. And each block would send an audit record, whose frames are logged in turn.

**Its cost.** Those debug lines are lost in a guarded process, also for public traffic.

**What is left.** Transports are known by their loggers' names. A wire logger under another name is not.

**Test.** `BystandersTest.theTransportsDebugLogShowsNoFrames`.
