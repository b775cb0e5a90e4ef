# rise-inside-a-write

**Found by** an independent tester (a model), with [170 ordinary programs](../warm-programs.md).

**How it showed.** A public request ran `shared.append(entity)`, and the entity's `toString` loaded a faith. The next request read the text with no label.
So it went with `println`, `format`, a generator's `writeObject`, a builder's `addAll` of a lazy view, `Properties.load` and protobuf's `mergeFrom` of a download, and a stream that `toCollection` or `toArray` collected into a shared container.

**Cause.** The place was stamped before the call, with the label of that moment. Only sorted containers, and a container that was given a collection, were stamped again afterwards.

**Fix.** So is any receiver that is given something to draw on, such as an iterator or an input stream, and any text or writer that is given an object. A stream's result is stamped at its end, if a function supplied it.
To stamp after every store would cost each `list.add`, which only keeps what it is given.

**Left.** A call that throws after the rise, and a collector with a supplier that is not written out as the argument of `collect`, leave only the first stamp. So does a call [that has not yet returned](racing-call-unlabelled.md).

**Tests.** `WarmProgramsTest`. Fourteen of its programs failed without the fix.
