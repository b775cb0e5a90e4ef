# An empty folder made a new database while the others missed their disks

Suspected by an independent tester (a model), and then shown by the test.

**How it showed.** One copy had a new folder, and two had no `data`. The first made an empty database, which the others then copy.

**Cause.** All three voted with nothing, and the first by name won. Only the winner asked whether it had once had data. Copies that are being rewound vote the same way.

**Fix.** Such a vote says what the copy remembers, and one that has had data wins. It then refuses, and names the cure.

**Cost.** None.

**Test.** `LostDisksTest.anEmptyFolderMakesNoDatabaseWhileTheOthersMissTheirData`, which failed before the fix.
