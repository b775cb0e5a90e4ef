# sidecar-restart-forgets-growth

**Found by** an independent tester (a model).

**How it showed.** A source gained religion, and a stateless program that had read it carried religion from then on. Its sidecar alone restarted, and ads got the data.

**Cause.** What a process may lack goes by its first version of the policy, and that was the sidecar's.

**Fix.** The run's entry at the roots has the version under its first sidecar, and each later one raises its floor by that.

**Cost.** One commit at each start of a sidecar.

**Test.** `LastingLabelsTest.aProgramKeepsWhatItsSourceHasGainedUnderItsNextSidecar`. Its first form proved nothing, since all enforcers of a test's JVM shared one process label.
