# Pings ended a program's gRPC calls

**Found by** an independent tester (a model).

**How it showed.** A quiet call whose client sent pings failed with `UNAVAILABLE`.

**Cause.** gRPC's server permits one ping in five minutes by default.

**Fix.** The sidecar permits any pings from its program.

**Test.** `PythonGrpcTest.aProgramMayPingAsOftenAsItLikes`.
