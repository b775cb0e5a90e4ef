# grpc-cancel-reason-unlabelled

**Found by** an independent tester (a model), by reading: `cancel(message)` from another zone might send its text with no label.

**How it showed.** Not as suspected: the server is told only that the call was cancelled. But gRPC gives the message and the cause to the call's own listener.
A request that had read a faith cancelled a public request's call, and that listener got the faith in a public zone. The cause of a cancelled `Context` did the same.

**Cause.** `ClientListener` took every failure on its own side to need no label.

**Fix.** `Cancellation` joins the canceller's label to the call's zone before gRPC has the reason. For a context it listens ahead of gRPC, on the cancelling thread.
If the context was cancelled before the call began, nobody knows whose cause it is, so the listener gets only the code.

**Cost.** A call whose reason comes from a labelled request takes that label. Each call adds and removes one listener on its context, which was not measured.
The fact that a call was cancelled still reaches the server unchecked: a cancellation cannot be refused. Code that reads `Context.cancellationCause()` itself reads a shared field.

**Test.** `CancellationTest`. Three of its four cases failed without the fix; the fourth shows that the server gets no text. Its first form waited for results in no zone,
so the test's thread kept the label and the next call was rightly blocked.

## A bare cancellation

It stays unchecked, and no fix is possible. A caller that holds a faith can also let the deadline pass, stop reading or exit, and the server sees each of those. To hold the cancellation back would only delay the same bit,
and keep the server working. It is the channel of timing, which the promises leave out.
