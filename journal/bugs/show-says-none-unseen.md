# show-says-none-unseen

**Found by** an independent tester (a model).

**How it showed.** With her database stopped, `pmesh consent show` said "The member's rows: none" and exited with 0. Only standard error had a warning.

**Cause.** The answer and the exit code took no account of the search's problems.

**Fix.** It says "unknown" or "at least", and exits with 3. A remote call that names no database says "unknown" too, and still succeeds.

**Test.** `ConsentCommandsTest`.
