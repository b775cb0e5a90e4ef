# During an upgrade, older services could not withdraw

**Found by** an independent tester (a model), in the fix of earlier-grant-undoes-withdrawal. Members' data flowed on meanwhile.

**Cause.** The roots refused every change that named no position, though only a grant needs one.

**Fix.** They take such a client's withdrawals and erasures, and fence them in the current stretch.

**Cost.** Its grants are still refused until it is upgraded.

**Test.** `LateGrantsTest`.
