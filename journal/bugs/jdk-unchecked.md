# jdk-unchecked

**Found by** a model that read the code. The JDK's barriers are put in by the names of private methods. With `ObjectOutputStream.writeObject0` renamed, an enforcer started, and serialisation dropped labels. A class that could not be woven gave only a warning. Advice for a class that the JDK lacked was skipped, as it must be for a library.

**Fix.** An enforcer refuses to start unless each of the JDK's classes has been woven, with a barrier in each method that `JdkNeeds` names. An advised class must exist from the release that brought it. A release after 25 is refused, since no check of shapes can find a holder or an exit that is new.

**Not chosen.** To accept only 17 and 25 would have turned away 21, which passes the checks.

**Test.** `OtherJdksTest`, which patches `java.base`.
