# audit-needs-the-roots

**Found by** an independent tester (a model).

**How it showed.** With no majority of the roots, `pmesh audit`, `export` and `why` printed nothing, though every warden answered.

**Cause.** Each began by reading the policy, for the names of labels.

**Fix.** With no answer, `audit`, `export` and `flows` show ids as numbers, and exit with 3. `why` gives the record's ends and rule. A search by category still needs the roots.

**Cost.** The command first waits its 10 s for them.

**Test.** `RootlessAuditTest`.
