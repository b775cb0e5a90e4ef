# A trigger's error passed unchecked under some codes

**Found by** an independent tester (a model). With the code 53400, ads got the whole row in the message.

**Cause.** Errors of six classes were taken to quote no row. A function can raise any code with any text.

**Fix.** An error that a user's procedural function raised is labelled whatever its code. PostgreSQL names the source file and the function, and `RAISE` can set neither.
Labelling every error was not taken: that needs a query, which fails on a lost connection, and the caller would lose the code that says that its commit's outcome is unknown.

**Cost.** One more query for such an error.

**Test.** `RaisedErrorsTest` raises 16 codes from each kind of trigger. On the old code it stopped at the first code, for [another bug](after-trigger-error-unlabelled.md).
