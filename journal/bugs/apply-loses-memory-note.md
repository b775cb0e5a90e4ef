# apply-loses-memory-note

**Found by** the developers, who followed up a lead.

**How it showed.** After `apply`, `policy waive --memory` and `apply`, nothing named the services whose data keeps its old label until they restart.

**Cause.** Only a commit that adds to a source made that note, and the second `apply` adds nothing.

**Fix.** A commit with a waiver of memory makes it too.

**Cost.** One more search for copies in such a commit.

**Test.** `PrivacyStoryTest.aSourceGainsACategoryOnceItsOwnerHasWaivedTheEarlierCopy`, seen to fail without the fix.
