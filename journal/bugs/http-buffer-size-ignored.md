# http-buffer-size-ignored

**Found by** an independent tester (a model).

**How it showed.** A status that was set within a buffer of 1 MB was lost.

**Cause.** A reply was committed at 64 KB, whatever its buffer.

**Fix.** It is held until it fills both.

**Its cost.** The memory that the servlet asked for.

**Test.** `AsWithoutTheFilterTest`.
