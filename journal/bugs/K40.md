# Databases: known bugs that stay open

K40, K50, K53, K66, K74 and backup-restored-twice. The developers (models) listed the first five, and an independent tester (a model) found the last. None was mended.

| Bug | Why it is open | Test that shows it |
| --- | --- | --- |
| K66, rows are refused after a crash with no witness | A volume that was put back is the same bytes as one that crashed. Serving the rows would be [K27](K27.md) by default. | `RecoveryTest.crashWithNoWitnessRefusesDoubtfulRowsUntilAnOperatorVouches` |
| K53, enrolment leaves other roles' grants | Release 0.1 tells users to move readers to the guard one by one, and revoking would stop those, and the role that makes backups. Enrolment cannot tell them from a forgotten reader. `doctor` fails on each such role. | `OperationsTest.enrolmentShutsOutARoleThatCouldReadBefore` |
| K50, no certificate can be revoked | It needs a list that reaches every node, broker and database, which is a new feature. | In `MutualTlsTest` |
| backup-restored-twice | Refusing only the rows means rewriting their labels at the vouch. The same mismatch comes from a control plane that was founded with the wrong policy, where that would destroy good labels. Refusing only their tables needs a list of them that is fixed at the vouch, as later writes use the same bytes for the new category, and the control plane would take in their high-water labels under the wrong names. That is no small change, and was not built. | `RecoveryTest.aBackupThatIsRestoredTwiceLeavesOtherTablesOpen` |
| K40, long stalls after database failures, and K74, two slow minutes after one | Their causes are not known. They were seen in fault runs on busy machines, and no run on a quiet one was made. [Cold services on one core](store-faults-start-cold.md) stalled for 34 s with no fault, which fits K40 and does not prove its cause. Neither was itself reproduced. | None: nothing forces them |
