# A crash undid a correction for scans

Found by an independent tester (a model).

**How it showed.** After `sql correct --all` and a crash with no witness, scans were blocked, also after a vouch.

**Cause.** A doubt joined the control plane's old label into the table's high-water label.

**Fix.** It goes into the doubt alone, which a vouch lifts. `--rolled-back` reads it from the control plane again.

**Cost.** Scans of such a table are refused until the vouch.

**Test.** `CrashRecoveryTest.aCrashAfterACorrectionBlocksNoScan`.
