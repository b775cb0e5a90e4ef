# new-observer-needs-no-owner

**Found by** an independent tester (a model).

**How it showed.** An admin took an ads sink out, put it back with `observe: true`, and needed no approval.

**Cause.** A category with `allow: ["*"]` counted as unrestricted, though consent protected it.

**Fix.** While `consent` is in use, every category is restricted. So is one for which a source declares purposes.

**Cost.** Under consent, its owner approves each new destination.

**Test.** `UnapprovedChainsTest`.
