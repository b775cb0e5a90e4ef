# listed-package-has-no-barriers

**Found by** a model that read the list of frameworks.

**How it showed.** A service's class in a package such as `kafka.consumers` or `oracle.tidewell` stored a faith in a field, and another request read it as public. Only the class that starts the enforcer was checked.

**Cause.** The list goes by names.

**Fix.** At the start, the agent finds the classes with such names in the class path's folders, the main class's jar and a Spring Boot archive's own folder, and weaves them. To ask the loader where each class lies would cost a search of all jars for each class of a framework.

**Cost.** A patched copy of a framework's class in those places has barriers too.

**A wrong guess.** At first only a place that held the mesh counted as a bundle. An independent tester (a model) bundled Guava with the main class, and the service died at its start, as the barriers run on Guava (bundled-guava-stops-start).
A place is now a bundle if it has a library that the agent runs on, or over 100 classes with listed names.

**Left.** In a bundle, and in a library's jar, nothing tells such a class from the framework's. The frameworks themselves stay without barriers, for the reasons in [unseen-places](unseen-places.md).

**Test.** `HoldersTest.anApplicationsClassInALibrarysPackage`, and `OwnClassesTest`.
