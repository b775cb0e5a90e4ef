# A keeper with another PostgreSQL copied for ever

**Found by** a developer (a model) from a lead, with two keepers on version 15 and one on 18.

**How it showed.** The third server ended with "database files are incompatible with server". After every three such starts, its keeper copied all of the primary's data again. The log named no version, as PostgreSQL's details are switched off. Nothing was lost, and the copy came back with the old programs.

**Cause.** Failed starts were taken for damaged data.

**Fix.** A copy first compares the major versions, and fails with both and with what to set.

**Cost.** One connection for each copy.

**Test.** `PostgresNodeTest.dataOfAnotherMajorVersionIsNotCopied`, with a script in place of the newer server.
