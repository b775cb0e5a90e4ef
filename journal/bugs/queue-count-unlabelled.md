# queue-count-unlabelled

**Found by** a model that read the code. `size` and `isEmpty` of a queue with labelled items gave no label.

**Fix.** They gain the queue's label, as `remainingCapacity` does. A queue of `Sealed` items still has none, or a worker's `isEmpty` would label it for good.

**Cost.** A public producer that looks at such a queue's length is raised. **Test.** `OpenBugsTest.theLengthOfAQueue`.
