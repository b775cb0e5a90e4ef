# forgotten-members

**Found by** its builder, as the price of [members in headers](../members-in-headers.md). An independent tester (a model) then tried how easily ordinary code meets it.

**Method.** `MembersKeptTest` shares an array by each of 36 routes, and has 36 more cases for kinds of objects and of reads. Each has a twin whose member withdraws. Then 32,768 requests pass.

**No case leaked,** on JDK 17 or 25. Nor did a throwaway program in which four threads made, locked, hashed, copied and overwrote shared objects at random, and checked each value's member against the zone.
It ran 32 million requests, under the G1, serial, parallel and Z collectors, and with a new generation of hash codes forced every 1.5 s.

**Twelve routes blocked needlessly.** Five are mended.

| Route | Mend | Cost, only under consent |
| --- | --- | --- |
| An item that waits in a concurrent queue, bare or sealed (four routes) | It is an anchor | A weak reference for each item that is sealed, or that labels its queue |
| `profiles.put(id, new Profile(city, old.likes()))`. The old record was the list's only anchor | A stored object's fields keep their own legends | A look at one header for each field that holds an object, when it is stored in a shared place |

Both are on slow paths.

**Open.** A framework's own places, a future that another request made, reflection, `arraycopy`, `Collections.addAll`, a collector, and a list that a later request copies.
The last is the likeliest: `history = append(history, item)` drops the only anchor of the earlier items.

The limit of 256 large legends counts labels, and not requests. A scan that makes an array for each member has a label for each.

**Tried.** To make each request's birth shadow an anchor, so that any object of the request keeps its legends. Records and other classes with only final fields have no shadow, so it mended none of four routes with a record. It would have cost each request a weak reference.
