# copy-unlabelled-meanwhile

**Found by** a model that read the code. Another process could read a copy with no label while `Files.copy` was making it.

**Cause.** The JDK copies in native code, and the stamp came afterwards.

**Fix.** The copy is stamped when the JDK opens it. If that fails, it is removed. The native transfer takes no advice, and has other names in JDK 17 and 21, so the advice is on `open`.
A copy of a read-only file takes no attribute from an ordinary user, so it is made writable for that moment.

**Cost.** One test of a flag for each file that is opened. **Test.** `StampsTest.aCopyIsStampedBeforeItsFirstByte`.
