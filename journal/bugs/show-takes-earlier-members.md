# show-takes-earlier-members

**Found by** an independent tester (a model).

**How it showed.** On `QueryClient`, `SHOW` threw or gave no row after a query of members on the same pooled connection.

**Cause.** [The members of each row](stream-outlasts-withdrawal.md) travel as a status, which a driver keeps. The engine sent none with the one row that it makes itself.

**Fix.** It sends an empty one.

**Cost.** None.

**Test.** `WithdrawalsTest.aSettingIsNotOfTheMembersWhomItsConnectionReadBefore`.
