# late-cell-withdrawals-dropped

**Found by** an independent tester (a model).

**How it showed.** A member withdrew after the backup, and the roots were resumed without her cell. After 70,000 grants of others the cell returned, and her data went on to ads.

**Cause.** A record below the roots' horizon counted as settled. That holds only for the backup's horizon, and later grants had moved it past the lost time.

**Fix.** The roots keep the horizon of their first resume. A refusal above it is upheld unless a later record lifts it.

**Cost.** If a later recovery lacks the record of a grant, the withdrawal before it holds again.

**Test.** `RecordedChoicesTest`.
