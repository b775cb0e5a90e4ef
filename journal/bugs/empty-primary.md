# A primary that lost its folder came back empty

Found by an independent tester (a model).

**How it showed.** `up` made an empty primary, and `status` advised rebuilding the standby, which had the only copy.

**Cause.** Every start called `createIfAbsent`, and no check looked at the standby.

**Fix.** Only a folder with the file `new`, which the first `up` removes, gets a database. A later `up` copies a lost server from the primary, whichever that is, or starts nothing and says what to do. `node database` and a keeper make none in a folder that has had one. A machine with a wholly new disk cannot know, so `ShardCheck` compares system identifiers, and commands refuse an empty primary beside a server with data. Advice to rebuild now says when that is safe.

**Cost.** A first `up` of release 0.1 that failed before it made the database needs the file `new` by hand. `up` does not promote by itself, as the disk may only be unmounted.

**Test.** `TwoServersTest.noLostDiskAndNoOldPrimaryCostsARow`, `OldPrimaryTest.aPrimaryThatLostItsDataIsNotMadeAnewAndOneThatWasIsFoundOut`. Both failed with the checks for lost data taken out.
