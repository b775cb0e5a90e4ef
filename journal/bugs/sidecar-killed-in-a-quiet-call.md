# A paused sidecar was ended at any moment of a gRPC call

**Found by** an independent reviewer (a model), in the manual, as a part of K44.

**How it showed.** It was not run. A sidecar with one open stream would be ended by any pause past its lease, though it wrote nothing.

**Cause.** A hand-over has a kernel timer, so that a frozen process cannot write after a fence. The agent sets it around each write, and a sidecar has no agent, so there it was set for the whole call.

**Fix.** A handler next to the socket sets the timers at each flush, and keeps them until the kernel has those bytes. Netty writes a remainder past all handlers, so nothing shorter is safe.

**Cost.** A timer for each flush, and while a program reads too slowly, one for each of its open calls. It was not measured.
A process that is paused in a write is still ended: [the fence needs that](no-bugs.md).

**Tests.** `TimedWritesTest`, `PythonGrpcTest.aCallThatWaitsForItsProgramHasNoTimerThatAPauseWouldSetOff`. Both look at the timers, and neither pauses a process.
