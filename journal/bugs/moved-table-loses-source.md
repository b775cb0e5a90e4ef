# moved-table-loses-source

**Found by** an independent tester (a model).

**How it showed.** A table that was restored into another shard lost the source `table:eu/members.note`, and ads read a faith.

**Cause.** Sources were looked up in the present database alone.

**Fix.** They are joined over every database that the table's comment lists. A dump without comments does not carry that list.

**Cost.** A moved table also obeys later sources of its namesake in the old database.

**Test.** `TableIdentityTest.aTableKeepsTheSourcesOfTheDatabaseThatItCameFrom`.
