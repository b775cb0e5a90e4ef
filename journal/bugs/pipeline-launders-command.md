# pipeline-launders-command

**Found by** an independent tester (a model).

**How it showed.** A command that was listed for matchmaking kept a faith. A public request piped a later run of it into `cat`, and the faith reached a file for ads.

**Cause.** Only a child's own output, status and files asked what its command remembers. A pipe to the next child did not.

**Fix.** The thread that starts a pipeline first gains what each command but the last remembers.  For what it is sent later, see [pipeline-lags](pipeline-lags.md).

**Test.** `RepliesTest.andALaterRunOfACommand`. The leak was seen on a cluster; that test was not run without the fix.
