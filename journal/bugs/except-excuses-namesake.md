# except-excuses-namesake

**Found by** an independent tester (a model).

**How it showed.** One name under `except` excused a declassifier and an observing service.

**Cause.** Assertions compared bare names.

**Fix.** Such a policy is rejected.

**Cost.** The declassifier needs another name.

**Test.** `NamesakesTest.anExceptionExcusesOneThing`.
