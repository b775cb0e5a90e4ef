# late-cell-withdrawals-dropped

**Found by** an independent tester (a model).

**How it showed.** A member withdrew after the backup, and the roots were resumed without her cell. After 70,000 grants of others the cell returned, and her data went on to ads.

**Cause.** A record below the roots' horizon counted as settled. That holds only for the backup's horizon, and later grants had moved it past the lost time.

**Fix.** The roots keep the horizon of their first resume. A refusal above it is upheld unless a later record lifts it.

**Found beside it.** An excused cell that returned under new wardens' names was never read; the new names now take the old ones' place. A resume with no consent, from a backup past the audit's retention, let a later `opt_out` in unchecked; that now waits for `consent import --complete`.

**Cost.** If a later recovery lacks the record of a grant, the withdrawal before it holds again.

**Test.** `RecordedChoicesTest`, `AwaitedWardensTest` and `FormerPlanesTest`.
