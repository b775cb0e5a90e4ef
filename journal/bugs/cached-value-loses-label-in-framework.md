# cached-value-loses-label-in-framework

**Found by** an independent tester (a model), at e3e89330.

**How it showed.** A request with religion changed a value of a Caffeine cache in place, and a later public request sent it to ads. 87e1fe6a blocks all five ways:

| The change | The read |
| --- | --- |
| An element of a bean's `String[]` | Gson, by the field |
| The same | Jackson, by the getter |
| A public field of a nested bean | Jackson 3 |
| Spring's `CollectionUtils.mergeArrayIntoCollection(array, list)` | `toString` |
| Jackson's `readerForUpdating(map)` | `toString` |

**Cause.** The release looked through a cached value at each read. Barriers replaced that look, and a listed framework has none. So its read of an array or through a method handle
is unseen. So is its write to a collection that it was given, unless the method's name and the argument's position suggest one.

**Open at first.** No test shows it yet. The release's tests of changes in place still pass, since they now read the value from woven code.

## Fixed

An array that a getter or reflection hands out is read as a whole, and a field's handle has a barrier. The tests are in `SharedPlacesTest`. An array inside a collection, and a collection that a framework fills, came later: see [unseen-places](unseen-places.md).
