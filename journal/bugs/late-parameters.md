# Parameters were read at execution, and not when they were set

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** An array that was freed after `setArray`, as MyBatis does, gave a `NullPointerException`. A batch that
reused a `StringBuffer` or an `AtomicLong` stored the last value in every row.

**Cause.** The guard binds a value later, and maybe twice. It copied only the mutable classes that it had a list of, and took
every `Number` for immutable.

**Fix.** The list is now of immutable classes. Of an array, XML, any other number and any unknown object, the guard keeps
just what the driver would ask for.

**Cost.** None to speak of.

**Test.** `ReusedParametersTest.valuesAreReadWhenTheyAreSet`.
