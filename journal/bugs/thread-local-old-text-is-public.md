# thread-local-old-text-is-public

**Found by** an independent tester (a model).

**How it showed.** A thread local was set to a faith that a public request had once set and removed, and had no label.

**Cause.** The value to which a flag may be reset was remembered past its removal.

**Fix.** `remove` and `set(null)` forget it.

**Test.** `ThreadLocalsTest.aValueThatWasOnceThereInPublicIsNoReset`.

**Left.** A secret that equals the public value that was there before counts as a reset, as nothing tells it from one.
