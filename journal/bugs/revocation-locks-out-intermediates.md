# revocation-locks-out-intermediates

**Found by** an independent tester (a model).

**How it showed.** The first revocation exited 0, and every valid client of an intermediate authority was locked out of the databases.

**Cause.** Once PostgreSQL has a list, it needs one for each authority in a client's chain. A keeper knows only those of its own.

**Fix.** A root whose certificate allows intermediates signs its first list only on the admin's word that each has one. Until then the revocation binds all else, keepers end the thief's sessions each second, and the command says what to run and exits 3.

**Not taken.** Counting the issuers that control nodes or databases have seen misses a client that connects now and then, as the tester's did.

**Cost.** One more option, once, for a company's own root. The authority that `pmesh` makes allows no intermediates.

**Test.** `AdminCommandsTest.theFirstListOfARootThatMayHaveIntermediatesNeedsAnAdminsWord` runs the command. Only the tester's script did so with a database.
