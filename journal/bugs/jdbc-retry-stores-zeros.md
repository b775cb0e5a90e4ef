# jdbc-retry-stores-zeros

**Found by** an independent tester (a model).

**How it showed.** An insert of a `ByteStreamWriter` returned 1 and stored zeros, if it was the first statement after a change of any table.

**Cause.** The guard kept the writer itself, and silently ran the statement again after its stale plan was stopped. The writer was spent, and the driver fills up with zeros.

**Fix.** The writer is read when it is set, as streams are. One that gives another length than it states fails with 22023.
Going through the driver's setters showed two more that could change before they are bound: a subclass of `PGobject` that makes its text from
another object, which a clone shares, and the keys and values of a `Map`. Both are now turned into text when they are set.

**Cost.** The bytes are copied. A short writer is refused, where the driver pads it.

**Test.** `ReusedParametersTest.aWritersBytesAreStored...` stored `\x0000` without the fix, and `whatAnObjectOrAMapRefersTo...` stored the last entry's values twice.
