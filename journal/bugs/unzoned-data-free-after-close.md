# unzoned-data-free-after-close

**Found by** a model that read the code.

**How it showed.** A thread that drained a queue of labelled items after the enforcer had closed wrote them to any file.

**Cause.** Data in no zone is checked through a zone of an open enforcer. With none open, it was taken for public.

**Fix.** The last enforcer that guarded the process stands in, until another starts. It has no lease, so the write is refused, as a zone's is.

**Cost.** Such a thread's last lines are withheld, also if the log may have them. Drain before you close.

**Test.** `AfterTheScopeTest.aQueueThatIsDrainedAfterTheEnforcerHasClosed`.
