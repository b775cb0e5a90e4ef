# pipe-changes-time-zone

**Found by** an independent tester (a model).

**How it showed.** `SqlClient` gave one `timestamptz` in the JVM's zone from its pool, and in UTC from a pipe.

**Cause.** The pool kept the offset that the session printed.

**Fix.** Both give UTC.

**Cost.** None.

**Test.** `SameValuesTest.thePoolGivesAMomentInUtcAsAPipeDoes`.
