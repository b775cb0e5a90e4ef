# One slow cancellation stopped every statement timeout in the process

**Found by.** An independent tester (a model), who read the guard beside the driver's source.

**How it showed.** A write timed out while it waited for a table's lock, and the server was slow to take the connection that cancels it. Meanwhile another connection's statement ran for 20 s under a timeout of 3 s.

**Cause.** `Commit` held its monitor while it asked to cancel. A second later, its task on the driver's timer wanted that monitor to cut the connection. All connections share that timer's one thread.

**Fix.** The request is made with no lock held. The caller still waits for it, so that it cannot meet a later statement, unless the connection has been cut.

**Test.** `StuckCancelTest`.
