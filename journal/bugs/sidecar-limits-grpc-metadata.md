# A sidecar took only 8 KB of gRPC metadata

**Found by** an independent reviewer (a model), by reading.

**How it showed.** It was not run before the fix.

**Cause.** The default of grpc-java held on all four of the sidecar's transports.

**Fix.** They take 1 MB, so the two ends decide.

**Cost.** None. The same review found that grpc-java drops a content subtype such as `+json`, and that Tomcat ends an upload that pauses for a minute. Both stay, as stated limits.

**Test.** `PythonGrpcTest.largeMetadataIsForTheTwoEndsToJudge`.
