# member-card-says-nowhere

**Found by** an independent tester (a model).

**How it showed.** With `consent` and no `subjects`, a member's data went to ads, and `consent show` and her card listed no destination. With `subjects`, an id that exists nowhere got a real member's list.

**Cause.** The list followed counted flows from the stores under `subjects`. But any service can name a member itself, and counts name nobody.

**Fix.** It is every destination that got any data, and says that it is the same for every id. Marking the counts of flows that had members would not narrow it safely, since data with no known member may be hers too.

**Test.** `ConsentAnswersTest`.
