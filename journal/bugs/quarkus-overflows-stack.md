# quarkus-overflows-stack

**Found by** an independent tester (a model).

**How it showed.** Quarkus 3.33 in its default package died of a `StackOverflowError` as the enforcer started.

**Cause.** Its `RunnerClassLoader` loads the agent, and was woven. A barrier in it needed one of the agent's classes, which ran the loader, and so the barrier.

**Fix.** Quarkus's folder of facts lists the loader's package as plumbing. Leaving out the package of whichever loader has loaded the agent would cover other launchers, but would take the barriers from an application that has a loader of its own.

**Tests.** None in CI, as it takes Quarkus's build. It was run on an application with one resource.
