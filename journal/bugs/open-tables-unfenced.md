# open-tables-unfenced

**Found by** the authors of the guard, and listed as a limit.

**How it showed.** `policy apply` and `consent withdraw` said "fenced" while psql read on in a table that the change forbade it.

**Cause.** Clients with no guard hold no lease, and the roots did not know of their tables.

**Fix.** Enrolment notes each table in the registry before it opens it, and takes the note back after closing it. At the end of each fence a root judges the notes, by the rule that enrolment uses (`OpenTable.objection`).
If one is forbidden, the change is in force and the command fails, naming the table. A sink whose purpose needs consent gets no table of members at all, so a withdrawal can forbid no table that is rightly open.
`sql enrol` looks at the policy's version again when it is done, since a fence may have passed while a table was opening.

| Not taken | Why |
| --- | --- |
| A lease on the table | An adoption begins with no guard running, so nothing would renew it. It also needs row security, under which `COPY FROM` fails. |
| Refuse the change until the table is closed | Guards would go on under the looser policy too. |
| Wait for the closing | The same operator closes it, with the next command. |

**A wrong guess.** The first version asked the compiled policy about consent. Only a policy in force knows of that, so nothing was ever forbidden.

A vouch, which is due after each restore of the roots, notes the open tables that they have forgotten.

**Left.** Between that restore, or the roots' upgrade, and the vouch or enrolment that guards wait for, a fence misses such a table. The roots have no login to any database, and a backup from before the sink has no trace of it.

**Cost.** The last step of an adoption exits with 1 until `sql enrol` has run. So does a withdrawal meanwhile if that sink needs consent, though it is in force. Opening a table takes two writes to the roots.

**Test.** `OwnersCommandsTest`, `AdoptionTest`, and in `OldClientsTest` `aTableOfMembersIsNotOpenToASinkThatNeedsTheirConsent` and `aVouchTellsRestoredRootsOfAnOpenTable`.
