# K84

**Found by** an independent tester (a model), by reading.

**How it showed.** The browser tests, the psql tests and five others skip themselves when a program is missing, and three ran only if a JDK 25 happened to be there. CI passed either way.

**Fix.** `.ci/run` installs JDK 25 if there is none, and `.ci/skips` then fails on any test that ran on neither JDK. All of the enforcer's and the testkit's tests now run on 25, where four classes did.
The tests still skip by themselves outside CI, so that `./test` works on a machine without a browser.

**Cost.** About a minute of CI.

**Test.** By hand: after a run on 17 alone, `.ci/skips` names the tests that need 21 or 25 and exits with 1. After the run on 25 it exits with 0.
