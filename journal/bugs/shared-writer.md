# A shared buffered writer passed religion to a forbidden socket or file

Found by an independent tester (a model). One request wrote a faith to a `BufferedWriter`, and a public one flushed it. On a socket that always
leaked. On a file it did in about 30 of 40 tries under load.

**Cause.** An exit judged the thread that wrote to it. To make up for that, labelled code flushed each write. But the search for the
socket under a writer looked for the wrong class and never matched, and the flush came after the writer's lock was released.

**Fix.** A file or socket now has a `Backlog`: the labels of what may wait above it. A label goes in before the bytes enter a buffer, and every
write to the exit is checked under the thread's label and the backlog's. The search follows plain, TLS and channel sockets. Flushing stays,
as the way to take the label out again. A label that stayed for good would close a file, or standard output, to public data after any tightening.

`Channels.newWriter` and `ObjectOutputStream.writeUTF` had been mended before.

**Cost.** Labelled code now flushes each write to a socket too, so a writer that is fed byte by byte sends a packet for each. A public request
that flushes while a forbidden write is under way is denied in its place.

**Tests.** `SharedBuffersTest`, on two kinds of file and five of socket. `aPublicRequestThatFlushesFirstAnswersForWhatIsWaiting` forces the race.
