# jpa-lock-timeout-refused

**Found by** an independent tester (a model).

**How it shows.** On Hibernate 7, a pessimistic lock with the hint `jakarta.persistence.lock.timeout` is refused. The error's advice to list the function as pure is wrong.

**Cause.** Hibernate reads `current_setting('lock_timeout')` before it sets the timeout, and the guard does not trace that function.

**Fix.** The analysis accepts that one setting's name, and `SET LOCAL lock_timeout = N`. Another zone could read the value, so the setter's label joins each later statement of the transaction.

**Cost.** None for other statements.

**Test.** `FreeKeysTest.lockTimeoutCanBeReadAndSetAsHibernateDoes`, which sends the two texts of Hibernate 7.4's `PostgreSQLLockingSupport`. No test runs Hibernate with the hint.
