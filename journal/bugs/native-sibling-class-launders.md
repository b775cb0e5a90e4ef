# native-sibling-class-launders

**Found by** an independent tester (a model). What `RocksDB` was given came back from `RocksIterator` with no label.

**Cause.** Each class was a sink of its own, though they share one library's memory.

**Fix.** The sink is the package. Two packages of one library are still two sinks, unless one prefix lists both.

**Cost.** None. **Test.** `NativeCodeTest.oneClassOfALibraryCannotBeListedAlone`.
