# jpa-lock-timeout-refused

**Found by** an independent tester (a model).

**How it shows.** On Hibernate 7, a pessimistic lock with the hint `jakarta.persistence.lock.timeout` is refused. The error's advice to list the function as pure is wrong.

**Cause.** Hibernate reads `current_setting('lock_timeout')` before it sets the timeout, and the guard does not trace that function.

**Still open.** Nothing was tried. The guard would have to accept that call, and `SET LOCAL lock_timeout`.

**Test.** The expected failure `FreeKeysTest.lockTimeoutCanBeRead`, which sends the call without Hibernate.
