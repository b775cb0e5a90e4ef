# A rollback during the roots' outage was served, though its writer lived

**Found by** an independent tester (a model), by reading.

**How it showed.** The control plane stops. Snapshots are taken of a database's three copies, a row gains `religion`, and the writer falls quiet. The copies go back to the snapshots, and all starts again.
That passed for a power cut, so ads could read the row's earlier state as public.

**Cause.** A guard took its [last commit](unseen-rollbacks.md) for witnessed if the primary still answered 1.5 s later, since the keepers would have raised their counts by then. They cannot while the roots are away.
Guards used to stop with the roots. With reserves they write on for 90 s, with no token and no count.

**Fix.** The roots must answer too. Otherwise the guard tells them of the commit when they are back: it tries twice a second for 100 s, and then every 10 s.

**Cost.** A guard whose writes pause makes one call, which a control node answers from a shared read. No request waits for it.

**Left.** A writer that ends during the outage has nowhere to leave word. Copies that are back before the writer has reached the roots serve other guards, until one of those next verifies the server.

**Test.** `QuietWriterTest`.
