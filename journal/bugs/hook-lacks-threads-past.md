# hook-lacks-threads-past

**Found by** an independent tester (a model).

**How it showed.** `main` kept the result of a zone with religion, and a shutdown hook saved it to an unlisted file. A `Cleaner`'s action leaked too.

**Cause.** Both took the label of the code that registered them, and not its past.

**Fix.** Both take `Custody.forLater()`, which has the past as well.

**Cost.** A hook that is registered after such a zone must write public data inside a zone, as a thread that is started there must.

**Test.** `LibraryCallbacksTest.aShutdownHookAndACleanerKeepThePastOfCodeInNoZone`. It failed without the fix. The finder's script passes.
