# A standby without its data voted as whole

Found by an independent tester (a model).

**How it showed.** Its data folder was moved aside under the keeper. At the next failover the lagging standby won, and 24 acknowledged rows were lost.

**Cause.** The server went on through its working directory, and no path that found the data gone doubted the disk.

**Fix.** A following keeper checks its folder at every step, and rebuilds. Holding nothing always ends being whole.

**Cost.** One `stat` for each step.

**Test.** `LostDisksTest.standbyWhoseDataIsTakenAwayStopsConfirmingAndIsRebuilt`. It failed without the check of the folder.
