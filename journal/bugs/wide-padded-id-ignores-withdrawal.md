# wide-padded-id-ignores-withdrawal

**Found by** an independent tester (a model).

**How it showed.** A scan gave ads the row of a member whose id had 35 digits, after she had withdrawn under that id. It also gave the row of 42 padded to 36 digits, after 42 had withdrawn.

**Cause.** From 33 to 35 digits, Java took an id for a padded number and SQL for a text.

**Fix.** On both sides, an id of 32 digits or more is a text or a UUID again, so a withdrawal under it binds it. To make it a number would have changed its key, and lost the withdrawals that the last release stored.

**Second fix.** The plain number's withdrawal still did not bind such an id. It is now no sure id: its data has unknown members, and a choice under it needs `--text-ids`.
A key of the padded kind would have lost the withdrawals that are stored under its hash. Two keys for one row would have doubled the filter of every scan.

**Cost.** Such members' data never reaches a purpose with consent. That includes a UUID in a text with no hyphens, 13 leading zeros and no letter.

**Test.** `ManyMembersRowsTest.javaAndSqlGiveAPaddedIdOneKeyAtEveryWidth`, and `aPaddedIdWithNoKeyOfItsOwnNeverFollowsThePlainNumbersChoice`.
