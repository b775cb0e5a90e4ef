# A renaming gave data a source, and nobody looked for its copies

**Found by** the developers (models). It is what [K26](K26.md) had left.

**How it showed.** A table is copied, and renamed. Its new name gets `religion` before the roots hear of that, which they allow if the source says `absent: true`, or if another table had the name.
The table was then served as religion, while ads read its copies and no search had listed them. Only the first case made a later enrolment fail. Columns had the same fault.

**Cause.** The search ran when a policy gave a name a source, and never when a migration gave data such a name.

**Fix.** Whoever first tells the roots of a renaming also notes what the data gains by it (`OwedSearches`). Guards refuse that table or column, and enrolment fails, until an old name has the source too.
That change is searched like any other. So the new name's source never applies to data whose copies are open. This replaces the check in enrolment.

**Not taken.** The roots could treat the note as an unsettled version, and leave the table in service. But then nothing shows until somebody next applies a policy.

**Cost.** A table that was enrolled under a draft's name, and is swapped in, needs the sources of the one that it replaces, even if nobody read it. A column that no enrolment or source knew under its old name is exempt, as it was never readable.
A guard lists two small prefixes of the registry for each renamed table, once.

**Left.** The copies keep their old label until the operator has acted, as before any change of a source. An enrolment goes by the policy of its start.

**Test.** `RenamedSourcesTest`.
