# class-named-grpc-has-no-barriers

**Found by** an independent tester (a model).

**How it showed.** A class named `ProfilesOverGrpc` gave a faith to ads, and so did a nested `HibernateProfiles`.

**Cause.** Generated code was known by its name alone.

**Fix.** gRPC's stubs are woven like any class, since the rule for lazy fields already spares their descriptors. A class is a proxy only if it also has no file. An application whose starting class is in a listed library's package is refused, with the line that cures it.

**Its cost.** Such an application needs a `woven.txt`.

**Test.** `HoldersTest`.
