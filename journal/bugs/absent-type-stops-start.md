# absent-type-stops-start

**Found by** an independent tester (a model), and again with PetClinic's gateway.

**How it showed.** A service with Resilience4j and no AspectJ did not start: the agent could not guard `FallbackExecutor`.

**Cause.** That class is named as an executor, and a method of it takes one of AspectJ's types. The JVM loads such a class. The advice's cast back to that argument's type made Byte Buddy look the type up.

**Fix.** `TolerantTypes` takes an absent type for a plain class. Overriding the pool's `doResolve` did not work, since the pool's cache kept the failure and the second look-up found it there.

**Tests.** `WebFluxTest` has Resilience4j and no AspectJ. It was PetClinic's gateway that was seen to fail without the fix.
