# A broker on a new disk deleted fresh records by its own clock

**Found by** an independent tester (a model). With an empty disk and a clock 8 days ahead, 200 of 600 records were gone within a minute.

**Cause.** With no file, `RetentionClock` began from the wall clock. The broker caught up, came to lead, and expired all. The others followed it.

**Fix.** With no stored time, nothing expires. The broker asks its peers once a second and takes the latest time that one has stored. Only where none has one, as in a new cluster, do wall clocks count, and then the earliest.
My first form waited for a peer before the start. Peers of an earlier release cannot answer, so a disk could not have been replaced during an upgrade.

**Cost.** Such a broker keeps all records while no upgraded peer answers. Deleting the file no longer makes retention catch up.

**Test.** `RetentionClockTest.aNewDiskGoesByItsPeersAndNotByItsOwnClock`. It needs the new method, so it could not run on the old code. The finder's case, on three real brokers, lost 200 records before and none after.
