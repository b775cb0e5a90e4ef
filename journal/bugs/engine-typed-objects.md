# engine-typed-objects

**Found by** an independent tester (a model).

**How it showed.** A JDBC client could not bind a `PGInterval`, a `PGpoint`, or a `PGobject` of a type that the driver must look up.

**Cause.** The driver's look-up calls `pg_is_other_temp_schema`, which was not listed. Points and boxes are sent as bytes, which the engine could not read.

**Fix.** The function is listed, and both types are decoded as parameters. Giving them to results too changed `(1,2)` into `(1.0,2.0)` for clients, which an older test caught, so results stay text.

**Cost.** None.

**Test.** `TypesTest.theDriversOwnObjectsCanBeBound`, which failed without the fix.
