# resume-needs-third-warden

**Found by** an independent tester (a model).

**How it showed.** After a restore, with one warden dead and the other two restarted, `--resume` failed and asked for two wardens, which it had.

**Cause.** A warden that has restarted answers only once it has compared itself with both others, since its disk may have gone back. `--without-audit` then ignored all that the two held. Worse, as soon as they called, the roots took the cell for returned and gave no leases until it was read, which it could not be.

**Fix.** The error names the cure. With `--without-audit`, such wardens answer with what they have. They count as returned only when they can answer for all, and the same resume excuses a late cell that cannot.

**Not taken.** Letting the two answer as a whole cell. One old disk and one machine that is merely down would then lose a withdrawal with no word to anybody.

**Cost.** A frozen warden adds up to 5 s to each reading of such a resume.

**Test.** `HalfCellTest.twoWardensThatRestartedWithoutTheThirdGiveWhatTheyHaveAndHoldUpNoLease`. `SilentCellsTest` shows the plain resume, and is expected to fail.
