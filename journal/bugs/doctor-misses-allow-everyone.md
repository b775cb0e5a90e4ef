# The doctor passed brokers on which any login could give itself rights

**Found by** an independent tester (a model).

**How it showed.** With `allow.everyone.if.no.acl.found=true`, `doctor` passed, and a stranger added an ACL for itself and read a faith.

**Cause.** The doctor judged only the ACLs that exist, and the cluster had none.

**Fix.** It fails if the brokers have that setting and the cluster has no ACL. `kafka acls` adds none, since the first would shut out brokers that are no super users.

**Cost.** Brokers hide the setting's value, so one that is set to false is reported too.

**Test.** The command's `StockBrokersTest`.
