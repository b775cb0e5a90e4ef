# short-bodies, and case 1 of servlet-contract

**Found by** two independent testers (models).

**How it showed.** A response or request that declared 1,000 bytes and gave 400 arrived as a whole one of 400.

**Cause.** Both sides replaced or dropped the declared length.

**Fix.** `Reply` counts its bytes. A short response ends without its last frame, which older callers also take for a failure, or with a broken connection for a plain caller. A request's publisher that gives fewer or more bytes than it declared fails the call.

**Cost.** A response is now complete once its declared length has been written, in any number of writes, and later bytes are dropped as on Tomcat alone. A write that goes past the length still sends all of its bytes to a service.

**Test.** `AsWithoutTheFilterTest.aBodyThatIsShorterThanDeclaredFails` and `StreamedBodiesTest.aRequestOfAnotherLengthThanDeclaredFails`.
