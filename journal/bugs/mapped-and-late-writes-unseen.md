# mapped-and-late-writes-unseen

**Found by** the guard's authors, and listed as two limits.

**A mapped file.** It was checked once, as it was mapped, and any later request could write to it. Mapping for writing is now refused.
Checking each store was not taken: views, `VarHandle`, `Unsafe` and reads into the buffer each bypass `put`, and no timer can fence a store. A map from before the enforcer started is still unseen.

**After `close`.** A client's own thread held no data by itself, so an exporter that flushed at shutdown sent all that it had queued. Such a thread now answers for all that the process held, as it did before
the close, and with no lease that is refused. A process that held nothing sends freely.

**Tests.** `UnguardedFilesTest.aFileCanBeMappedOnlySoThatNoWriteReachesIt` and `UnguardedSocketsTest.afterTheEnforcerHasClosedOnlyAProcessThatHeldNoDataSends`.
