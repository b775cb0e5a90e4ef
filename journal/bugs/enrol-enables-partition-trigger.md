# Enrolment turned on a trigger that was disabled on a partition

**Found by** an independent tester (a model). The trigger then changed the values that were stored in that partition, also after `unenrol`.

**Cause.** Enrolment adds a condition to each trigger on updates, by replacing it. That enables it and all its clones, and only the parent's state was put back.

**Fix.** `pmesh.mute` notes the state of the trigger and of each clone first, and puts each back by itself. Unenrolment uses the same function.

**Cost.** None. **Test.** `DepartingRowsTest.eachPartitionKeepsItsOwnStateOfATriggerThroughEnrolment`, seen to fail without the fix.
