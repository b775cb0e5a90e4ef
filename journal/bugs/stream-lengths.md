# A stream's length was not honoured

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** A binary stream that ended early was stored as it was. Of two parameters from one reader, the second was
empty.

**Cause.** The guard never compared the bytes with the length, and read a reader to its end before it cut the text.

**Fix.** A short binary stream and a negative length fail with 22023, and a reader is read no further than its length. Text
may still end early, as with the driver, since callers often give a length in bytes. Reading the driver's source showed one
more: a stream set as `LONGVARCHAR` is text, and the guard had stored it in hexadecimal.

**Cost.** None.

**Test.** `ReusedParametersTest.streamsAreReadToTheirLength`.
