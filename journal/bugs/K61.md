# Truncating a table, or copying rows back into it, lost their labels

Found by the developers (models), who listed it as known.

**How it showed.** A row gained `religion` after a dump. After `TRUNCATE` and `pg_restore --data-only`, ads read it. A key that was inserted again after a truncation had lost its opt-out.

**Cause.** Only guards leave and revive tombstones, and event triggers see neither `TRUNCATE` nor `COPY`.

**Fix.** Each table has a statement trigger that fires for every role but the guard's. A truncation floors the table at its high-water label. A delete only notes that label in `pmesh.absent`.
An insert floors the table at what it and its namesakes have lost, tombstones included, and brings back former names. `pg_restore --disable-triggers` would get past it, so the event trigger switches it on again.

**Not taken.** Flooring at an operator's delete would close a table for one erased row. Flooring at every insert would undo `Loader`, whose connection is exempt. Comparing file numbers needs no trigger, but takes `VACUUM FULL` for a truncation.

**What was wrong on the way.** Tombstones were left out for a while, since reads join them. An independent tester (a model) then showed that a change of key leaves them behind (restored-row-rekeyed-leaks). `soDoThoseThatAServiceHadDeleted` now changes the key; that step was not run without the fix.

**Left.** A table that is dropped, made again and filled only through guards starts with no label. None of the old rows can be read from it. If the control plane and the database both went back, nothing is left that knows the later labels.

**Cost.** A truncated table stays under its high-water label until corrected. Each guarded insert and delete evaluates one condition, and enrolment sends two more commands for each table. Neither was measured.
An upgraded database gets the triggers at `sql close`. See also [enrol-stops-old-writers](enrol-stops-old-writers.md).

**Test.** In `RestoredTablesTest`, from `rowsThatASuperuserCopiesBackIntoAnEnrolledTableKeepTheirLabels` to `anOperatorsDeleteAndAnAnnouncedLoadLeaveOtherRowsOpen`. With no trigger, those that copy rows back after a truncation, delete or drop found no block, and nor did that of the truncated key.
