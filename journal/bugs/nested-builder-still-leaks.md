# nested-builder-still-leaks

**Found by** an independent tester (a model).

**How it showed.** A faith that was set on a nested builder of protoc 3's code, or three levels deep, left with the outer message as public.

**Cause.** [The first fix](jdk-writes-taken-for-reads.md) did not know that code's link to the parent, and followed too few links.

**Fix.** It knows that link, and follows more.

**Cost.** More field reads for a deep builder.

**Test.** `PlumbingTest` has the depth. Only the finder's script has protoc 3's code.
