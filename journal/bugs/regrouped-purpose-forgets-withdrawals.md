# regrouped-purpose-forgets-withdrawals

**Found by** an independent tester (a model).

**How it showed.** Changing `consent` from `ads.targeting` to `ads` let targeting read members who had withdrawn from it.

**Cause.** Choices were found by an entry's exact name.

**Fix.** A withdrawal from an ancestor or descendant that has left `consent` binds the entry, until she grants that afterwards. Choices keep which of the two came later, since an older grant must lift nothing. To refuse such changes instead would have frozen the purposes at the first withdrawal.

**Cost.** Her withdrawal from `ads.targeting` then keeps her from all of `ads`.

**Test.** `ConsentTest.aWithdrawalBindsThePurposeThatTakesItsPlaceUntilSheGrantsThat`.
