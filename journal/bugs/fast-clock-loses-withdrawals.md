# A clock that was once ahead made a restore drop withdrawals

**Found by** an independent tester (a model). The resume took 0 choices from an audit that had one.

**Cause.** The search began an hour before the latest commit's time of day.

**Fix.** It reads records of any time, and selects by stamp and lineage.

**Cost.** A resume reads the whole audit.

**Test.** `RecordedChoicesTest`.
