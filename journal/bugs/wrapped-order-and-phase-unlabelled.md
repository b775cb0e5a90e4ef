# wrapped-order-and-phase-unlabelled

**Found by** an independent tester (a model).

**How it showed.** A look-up through Guava's wrappers changed a map's order with no label, and a phaser told its phase with none.

**Cause.** The first fixes of [the order](order-of-use-unlabelled.md) and [the counts](jdk-writes-taken-for-reads.md) followed only the JDK's wrappers, and only getters.

**Fix.** Any wrapper with the map in a field is followed, and a phaser's other answers are reads. **A `ForwardingMap` still leaks the order,** which is open under [unseen-places](unseen-places.md).

**Cost.** A phaser that counts requests passes their labels on.

**Test.** `BoundedMapsTest`, where the `ForwardingMap` is expected to fail, and `PlumbingTest`.
