# scan-blocks-second-purpose

**Found by** an independent tester (a model).

**How it showed.** Ads found a member by her email, and could not send her row to training, though she allowed both. By her id it could.

**Cause.** The zone gained a crowd that was screened only for the reader's own purposes, besides each row's member.

**Fix.** A result whose rows all name their members adds no crowd. Other readers' scans were already treated so.

**Test.** `StrangersRowsTest.aScannedRowGoesToASecondPurposeWhileItsMemberAllowsThat`.
