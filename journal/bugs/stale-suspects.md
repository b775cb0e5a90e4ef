# Two suspects that were no longer true

Independent reviewers (models) listed both from the journal, and did not run them.

- **real-path-misses-symlink.** `NewNamesTest.aWriteByTheRealPathOfAListedSymbolicLink` was written for it, and passed with no change.
- **emitter-label-not-learnt.** `Level.accepts` counts such a label, and `SharedStreamsTest` already asserts that.
