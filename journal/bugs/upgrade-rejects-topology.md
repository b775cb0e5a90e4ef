# After an upgrade, the same `pmesh up --topology FILE` was refused

**Found by** an independent tester (a model), with a file that left out `lease_ms`, whose default had changed.

**Cause.** The folder's shape was compared with the file's under the new defaults.

**Fix.** Only the keys that the file gives are compared. The others keep the folder's values.

**Cost.** None. **Test.** `TopologyTest.keysThatAFileLeavesOutMayHaveHadOtherDefaults`, which tests the new comparison and so could not be run without it.
