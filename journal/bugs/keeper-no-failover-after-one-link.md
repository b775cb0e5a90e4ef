# No failover after the primary had lost one link

Found by an independent tester (a model).

**How it showed.** The primary lost its link to one standby and then died. The two standbys chose nobody.

**Cause.** The other standby had agreed to hold no election without the primary, though it heard the third copy.

**Fix.** It agrees only after 2 s without the third copy, and the primary relies on that only once the answer says so.

**Cost.** A standby that restarts within some 2 s of the other's failure has to wait for it, or for an operator.

**Test.** `RulesTest.standbyThatHearsTheOtherStaysFreeToChooseWithIt`.
