# The manual waited on a command that passes while a broker is down

**Found by** an independent tester (a model).

**How it showed.** "Adding a broker" said to wait for `pmesh doctor` between two stops, which passed with one of three stopped.

**Cause.** Only `pmesh status` looks at brokers that are down or behind.

**Fix.** The manual names that command.

**Cost.** None.

**Test.** None of its own: only the manual changed.
