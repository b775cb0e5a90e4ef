# A confirmed audit record could be on one disk only

Also k2-one-copy. **Found by** the simulation, which then kept 12 s between bad disks to avoid it. An independent tester (a model) showed it
on real processes. A warden confirms a batch, loses its disk, restarts and catches up, all before the second copy is written. The writer
counts both answers. One more bad disk loses the record.

**Cause.** "Caught up" meant one sweep of each peer, though a writer could count the lost copy for 5 s more. Nor did the writer keep to
those 5 s: an answer that came before a late timer counted, and its clock stood still while the host was suspended.

**Fix.** A warden is caught up only after sweeps that began 5.5 s after it opened its store or found damage. `Delivery` ignores answers past
the deadline, on the clock that leases use. The roots' own writer had no such limit at all, and now asks for a first copy again if the second
came late.

**Considered.** Holding queries back for that time too. There is no need: a complete query asks all wardens, and so finds the second copy.
Asking the first warden again after a slow second copy would spare the wait, but never ends in a cell that is slow throughout.

**Cost.** `/health/ready`, `audit_caught_up` and `retire-cell` wait about 6 s longer after a warden's start. A wall clock that is stepped
forward by seconds refuses the records then in flight.

**Tests.** `RepairTest.aWardenIsCaughtUpOnlyOnceNoWriterCanCountACopyThatItLost` and
`AuditWriterTest.aSecondCopyAfterTheDeadlineConfirmsNothingThoughTheTimerIsLate`. The simulation now spoils the next disk as soon as a
warden says that it is caught up, and strands first copies on purpose.
