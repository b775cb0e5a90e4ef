# Where a zone lives, and how it crosses threads

Nested entries and contexts have since been [decided anew](one-zone-for-another.md), and the [agent](agent.md) has replaced the wrappers of futures.

## The problem

Labels are lost on thread hops in two ways. The task finds no label, or it finds somebody else's. The
first is easy: no zone is a refusal. The second is silent, and context libraries only log it.

## A mutable zone in gRPC's context

Tracing contexts are immutable and flow one way. A zone must also collect what callees and child tasks
read, so it is one mutable object that all threads of a request share.

The binding to a thread was first planned as a thread-local of our own. The gRPC adapter would then have
had to copy it into and out of `io.grpc.Context` around each callback, and services that already wrap
their executors for gRPC would have had to wrap them twice. The enforcer depends on `grpc-api` anyway, so
the binding is a context key. Detaching an outer context also restores the thread whatever inner code
forgot to close, so only an outermost scope can leak.

## Leaked scopes

Ending a zone for good when its request ends was the first idea. It would refuse the common case of a
task that emits an event after the reply has gone, although that task's label is still right. What is
dangerous is only a binding left on a thread. So `end()` invalidates the scopes that are open at that
moment and were opened by hand, and tasks wrapped by the library carry on.

An `enter` that finds an open entry on its thread cannot tell nesting from a leak. It treats both as a
leak, since a nested entry would be a way to drop a label anyway.

## Futures

Completing a future inside the right zone covers `thenApply`, but not `thenCompose`: later stages run on
the thread that completes the inner future. `CompletableFuture` has no hook around callbacks, so
`ZonedStages` overrides all 42 methods that take one. A stage can also pass an outcome on without running
a callback, as `thenApply` does an error. So a derived future remembers the zones upstream of it, and
whoever takes its outcome gains their labels.

A plain future that two requests share stayed out of reach without a Java agent. [The agent](agent.md) has since replaced
these subclasses.

## The lease clock

`System.nanoTime` stands still while a host is suspended. Keeping two deadlines, one on each clock, would
have put that rule into every user of a deadline. `HolderClock` folds forward jumps of the wall clock into
one reading instead. It costs two clock reads a check. A thread that is paused between the two reads sees
a false jump, so a suspected jump is measured again between two close readings of `nanoTime`.

Jumps under 20 ms were ignored at first, on the grounds that the drift margin covers them. It does at a 5 s term, but is
only 5 ms at the shortest term allowed. The tolerance is now 2 ms.
