# second-unenrol-fails

**Found by** an independent tester (a model).

**How it showed.** `pmesh sql unenrol` exited with 1 on a database that it had just unenrolled, although the manual calls it safe to repeat.

**Cause.** It read the installation as every other command does.

**Fix.** With no schema `pmesh`, it says that there is nothing to do, audits nothing and exits with 0.

**Cost.** A mistyped database that exists and was never enrolled gets the same answer.

**Test.** `OwnersCommandsTest`.
