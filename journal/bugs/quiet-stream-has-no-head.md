# A stream's head waited for its first event

**Found by** an independent tester (a model).

**How it showed.** A client subscribed to an event stream through sidecars, and was then to cause its first event. It never got the response's head.

**Cause.** Both sidecars flushed only after a piece of the body.

**Fix.** Each flushes the head of a response whose length is unknown. The head has its own check, as before.

**Cost.** One more write for such a response. One that fails before its first piece is now cut short, where it was a 502.

**Test.** `PythonHttpTest.aStreamsHeadComesBeforeItsFirstEvent`.
