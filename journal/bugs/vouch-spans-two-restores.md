# A paused vouch ended the doubt of a second restore

**Found by** a developer (a model) who read the code. A test then forced it.

**How it showed.** A vouch gave a restored control plane the database's labels, and stood still. The control plane was restored again, or founded anew. The vouch went on and succeeded, and a further one registered nothing. After a restore of the database, a row with `religion` was public.

**Cause.** The second restore brought back the very mark that the vouch expected.

**Fix.** A vouch first adds a random line to the mark, with which guards go on refusing the database. It then registers the labels, and replaces that mark only if no restore came in between. Otherwise it fails, and says to run it again.

**Not taken.** Registering the labels once more at the end would leave them lost if the vouch died just before.

**Cost.** One more commit of the roots for each such vouch. Earlier guards pass over the line, so they may use the database from the start of a vouch, also of one that is cut short.

**Test.** Both cases of `StalledRecoveryTest.aVouchThatStalledAcrossASecondRestoreMustRunAgain` failed without the fix.
