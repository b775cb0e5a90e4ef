# file-sink-cannot-be-rolled

**Found by** an independent tester (a model).

**How it showed.** Renaming a `FileSink`'s file within its folder was blocked as `file:(unlisted)`.

**Cause.** The new name was checked as a path, though the old one never was.

**Fix.** `Contents` remembers the sink. A move within the folder, to a name that the policy does not list, is checked against that sink. A listed name, another folder, a copy and a link are checked as before.

**Test.** `ReadBackTest.aSinksFileIsRolledWithinItsFolder`.
