# Databases: known bugs that stay open

K40, K53, K66 and K74. The developers (models) listed them. None was mended.

| Bug | Why it is open | Test that shows it |
| --- | --- | --- |
| K66, rows are refused after a crash with no witness | A volume that was put back is the same bytes as one that crashed. Serving the rows would be [K27](K27.md) by default. | `RecoveryTest.crashWithNoWitnessRefusesDoubtfulRowsUntilAnOperatorVouches` |
| K53, enrolment leaves other roles' grants | Release 0.1 tells users to move readers to the guard one by one, and revoking would stop those, and the role that makes backups. Enrolment cannot tell them from a forgotten reader. `doctor` fails on each such role. | `OperationsTest.enrolmentShutsOutARoleThatCouldReadBefore` |
| K40, long stalls after database failures, and K74, two slow minutes after one | Their causes are not known. They were seen in fault runs on busy machines, and no run on a quiet one was made. [Cold services on one core](store-faults-start-cold.md) stalled for 34 s with no fault, which fits K40 and does not prove its cause. Neither was itself reproduced. | None: nothing forces them |
