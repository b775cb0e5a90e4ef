# New wardens under an old cell's name hid its audit

**Found by** an independent tester (a model). `audit export` exited 0 with no record.

**Cause.** A registration replaced all of a cell's wardens.

**Fix.** It must keep at least one name. The refused wardens log why.

**Cost.** None.

**Test.** `LedgerTest.aCellChangesItsWardensButIsNotTakenOverByStrangers`.
