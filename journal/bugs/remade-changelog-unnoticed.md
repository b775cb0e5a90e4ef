# A changelog that is made again opens as an empty state

**Found by** an independent tester (a model).

**How it shows.** An operator deletes a changelog and makes it again. A state that is open does not notice. One that opens later has none of the older keys, so they are absent and public, where a changelog that has lost only its first records is refused.

**Cause,** by reading. The new topic starts at offset 0, like one that was never written, and nothing outside it says that there was another.

**Open.** No fix was tried. The topic's id would have to be kept elsewhere, as at the roots. After deleting a changelog, reset its input's offsets and restart its consumers.

**Test.** `ChangedTopicsTest.aChangelogThatIsMadeAgainOpensAsAnEmptyState`, which is expected to fail.
