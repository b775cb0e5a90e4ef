# views-of-bytes-unlabelled

**Found by** an independent tester (a model), with [170 ordinary programs](../warm-programs.md).

**How it showed.** A faith that was put through `asCharBuffer()` of a direct buffer was read from that buffer with no label. So was a message that was written to a `CodedOutputStream` over a shared array.

**Cause.** Only a direct buffer of bytes was known to lead to the one that it views. Protobuf's stream is no `OutputStream`, so to pass it was no write.

**Fix.** A direct buffer of any type leads there, and protobuf's stream counts as an output.

**Tests.** The programs "direct buffer" and "encoded bytes" of `WarmProgramsTest`, which failed without it.
