# copy-follows-other-member

**Found by** the developers, and listed as a limit.

**How it showed.** `INSERT INTO notes SELECT 2, name FROM members WHERE id = 1` put her name into his row. It reached ads after her withdrawal. So did a record under his key.

**Cause.** A row or record was its own member's alone, and `Label.about` dropped the writer's members for that. A join with input of unknown members dropped them even earlier.

**Fix.** See [the design](../others-data.md). `Label.about` keeps every other member, and so does a join with unknown ones. A record's header names them. A row gets a mark, which no purpose with consent admits.

**Cost.** A marked row is closed to those purposes for good, also while all consent. Under `consent`, an update by a named member's request that does not list her leaves the pipelined path, and a JDBC batch of such writes runs entry by entry.
A consumer that stores its batch under each member gets one member a batch. A policy with no `consent` pays two tests of a flag for each write.

**What that left** is in [indirect-copy-follows-other-member](indirect-copy-follows-other-member.md).

**Test.** `StrangersRowsTest`, `MembersRecordsTest.herDataInHisRecordFollowsBothOfThem` and `aBatchThatIsPassedOnUnderEachMemberOutlastsTheOthersWithdrawals`, and the lattice's properties in `ConsentTest`.
