# Ways through a concurrent queue that dropped its label

Found by an independent tester (a model): `Collections.addAll`, `removeIf`, `descendingIterator`, an item added during a loop, `drainTo` another
queue, and a copy constructor. Each took a faith to ads. `removeIf` had been mended before, by adding its name to a list.

**Causes.**

1. Whose queue it is was decided at its first labelled item and remembered. `Collections.addAll` looked like a library, so the queue was never labelled again.
2. The advice named the methods that show items, and missed some.
3. A walk read the label once, though the JDK's iterators see later items. `drainTo` raised its caller after the target had the items, and `addAll`
   labelled the target before it had read the source.

**Fix.**

1. "Not the application's" is never remembered. A library's method that takes a collection counts as acting for its caller, which covers helpers
   that nobody listed. If that is wrong, the queue gets a label too many.
2. The list is turned round for the JDK's queues: each public method raises its caller unless it is known to put or to count.
3. Iterators, spliterators, visitors and the target of `drainTo` go behind a `Passage`, which takes the label before each item. `addAll` reads its items first.

Raising every walker when the queue's label rises, as caches do, was the other choice. It misses a worker in no zone, and raises requests whose loop has ended.

**Cost.** A library that fills its own queue in a labelled zone pays a short look at the stack for each item, as a pool does in `submit`.
That call took 2.5 µs on a busy machine, where 0.2 µs had been measured on a quiet one. The agent's share of the stand-in's services' CPU was 2.6 to 3.4% before, and was not measured again.
`contains` and `remove(item)` now raise their caller. `addAll` of sealed items no longer labels the queue.

**Not covered.** `size` and `isEmpty` tell a count with no label. A queue that only a library fills has none.

**Test.** `QueueMethodsTest` calls every method of the queue interfaces on nine kinds of queue, so a method that a later JDK adds is tried too.
Seven of its eight tests failed before.
