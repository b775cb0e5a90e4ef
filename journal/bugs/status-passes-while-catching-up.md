# status-passes-while-catching-up

**Found by** an independent tester (a model).

**How it showed.** Three wardens were replaced in turn with empty folders over a slow link, each after `pmesh status` had exited with 0. Half of 684,449 audit records were lost.

**Cause.** It showed `catching up`, but judged a warden only by whether it could write. The manual said to wait only for `member`.

**Fix.** It fails until every warden has caught up, and the manual says to wait for that.

**Cost.** It fails for some seconds after any warden's start.

**Test.** `StatusTextTest.aWardenThatIsCatchingUpIsNotHealthy`.
