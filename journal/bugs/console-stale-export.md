# console-stale-export

**Found by** an independent tester (a model).

**How it showed.** With one root cut off, the console exported 1 of 4 records of a category, with status 200.

**Cause.** `Mesh.policy` took the current version from a root's status, which a root answers from its own state. The old version lacked the category's new descendant.

**Fix.** It takes the version from the history, which a majority confirms. That covers the search, the flows, the map and the categories too.

**Cost.** One more call to the roots a request. Without a majority these routes give 503 at once, where a cached policy served them for up to a minute.

**Test.** `TrueAnswersInFaultsTest.aRootWithNoMajorityDoesNotPassItsPolicyOffAsCurrent`, which got 200 without the fix. It stops two roots; the partition itself is only in the finder's script.
