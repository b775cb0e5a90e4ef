# wide-padded-id-ignores-withdrawal

**Found by** an independent tester (a model).

**How it showed.** A scan gave ads the row of a member whose id had 35 digits, after she had withdrawn under that id. It also gave the row of 42 padded to 36 digits, after 42 had withdrawn.

**Cause.** From 33 to 35 digits, Java took an id for a padded number and SQL for a text.

**Fix.** On both sides, an id of 32 digits or more is a text or a UUID again, so a withdrawal under it binds it. To make it a number would have changed its key, and lost the withdrawals that the last release stored.

**Cost.** The plain number's withdrawal still does not bind such an id. That part is open, and needs a key that holds both.

**Test.** `ManyMembersRowsTest.javaAndSqlGiveAPaddedIdOneKeyAtEveryWidth`, and for the rest `ConsentOpenBugsTest`.
