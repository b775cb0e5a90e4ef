# readers-missed-by-read-ahead

**Found by** an independent tester (a model).

**How it showed.** One request read a labelled file's header. The next, a public one, took a record with no label from the same `ZipFile` stream, stream of a zip file system, or iterator of `Scanner.findAll`.

**Cause.** Both streams override `InflaterInputStream.fill`, and `findAll` matches in the buffer by a method of its own. `ReadAhead` saw neither.

**Fix.** `ReadAhead` also follows `InflaterInputStream.read` and the matching of `findAll`.

**Cost.** A little more work for each such read. It was not measured.

**Tests.** In `ReadBackTest`: `whatAnEarlierRequestHasLeftInAnArchivesEntry` and `whatAnEarlierRequestHasLeftInAReader`.
