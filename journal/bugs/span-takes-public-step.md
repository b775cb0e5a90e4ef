# span-takes-public-step

**Found by** an independent tester (a model).

**How it showed.** A labelled request's server span was exported as public, with its URL, if only a public step had made it current.

**Cause.** A fix of [hand-made-span-dropped](hand-made-span-dropped.md) took that step's label for the request's.

**Fix.** That fix is undone.

**Cost.** Such a span is dropped again.

**Test.** `CollectorTest` expects the drop. Only the finder's script has the leak.
