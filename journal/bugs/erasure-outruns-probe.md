# erasure-outruns-probe

**Found by** the author of the fix for [operator-delete-unlabels-read](operator-delete-unlabels-read.md), by reading.

**How it showed.** A query for a list of keys found an erased member's row, and its label was public.

**Cause.** In auto-commit mode its labels were probed in a second transaction. The erasure waits only for readers that hold a lock, and removed the tombstones in between.

**Fix.** Such a probe also asks for the last transaction that removed tombstones. If that is not the one which the guard knew before the query, the query runs again.

**Not taken.** A new stamp at each removal, which would fail every open transaction.

**Cost.** No round trip more. After an erasure of labelled rows, each guard repeats about one such query.

**Test.** `LabelsReadApartTest.anErasureDoesNotTakeALabelFromAQueryThatHasReadTheRow`.
