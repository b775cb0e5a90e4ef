# http-stalled-caller-sees-whole-body

**Found by** a rare failure of that test in a full run.

**How it showed.** A tightening cut off a plain caller that had stopped reading, over HTTP/1.1. The caller then read a clean end.

**Cause.** If the interrupt fails a write, Tomcat discards the rest of the response. If it fails a flush, Tomcat notes the error but still finishes the response, with the bytes in its buffer and the last chunk. Which of the two blocks depends on where the socket fills up.

**Fix.** The same as for [http2-cut](http2-cut.md): a broken response is never finished.

**A second race.** The test then failed once with one more piece written. The interrupt had woken the write, which found room and ended, still within its hand-over. The block was in the audit, but the servlet heard of it only a piece later. `Interruption.handOverPiece` now throws at once.

**Cost.** None.

**Test.** `StreamedBodiesTest.aTighteningCutsOffAPlainCallerThatDoesNotRead` has a second case, with pieces so small that only a flush can block. Both failed without the fix. `InterruptionTest` forces the second race.
