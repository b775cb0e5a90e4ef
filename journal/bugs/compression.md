# compression = compressed-frames

**Found by** two independent testers (models).

**How it showed.** With Tomcat's compression on, a flushed or long public reply was blocked as damaged.

**Cause.** Tomcat compressed the frames, and the caller parsed the compressed bytes.

**Fix.** `TomcatBodies` keeps Tomcat from compressing a response in frames. That also serves older callers.

**Cost.** Streamed replies between services go uncompressed. Whole ones, and all for plain callers, are compressed as before.

**Test.** `AsWithoutTheFilterTest.aFlushedBodyThatTomcatWouldCompress`.
