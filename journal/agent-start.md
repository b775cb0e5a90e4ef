# What the agent costs a start

**Problem.** The agent added 3.4 s to a Spring application's start, and hundreds of JVMs start at once in CI and after a mass restart.

A program that only installs the agent took 2.7 s, and 11 s of CPU. In a profile, its own thread had 2.1 s, the quick compiler 1.6 and the optimising compiler 7.3.

| On the thread | ms |
| --- | --- |
| Byte Buddy weaves 82 classes | 740 |
| The heap's barriers, before `main` | 520 |
| Starting the logger, which a service does anyway | 210 |
| Declaring the advice | 180 |
| For each class that loads later, over 11,700 of Spring's, Hibernate's and Tomcat's | 0.09 |

**Change.** `QuickCompiler` adds a compiler directive that keeps ASM and Byte Buddy from the optimising compiler. Three runs each, in turn, on a busy machine:

| User CPU, s | Before | After |
| --- | --- | --- |
| 32 cores | 11.5; 12.1; 11.5 | 7.2; 6.6; 6.4 |
| `ActiveProcessorCount=4`, serial collector | 6.2; 7.4; 7.6 | 5.5; 5.3; 4.7 |

The thread's own time hardly moved, so a start on an idle machine is no shorter. An application's own use of those libraries also stays with the quick compiler.

The weaver's own classes and the JDK's copy of ASM joined that list later. A start with 33 small kinds of work then took 16.7 and 17.1 s of CPU in place of 18.1 and 18.3, on three cores.

## Not taken

- To exclude all methods gave 3.9 and 2.9 s. But HotSpot marks an excluded method for good, and `HashMap.get` would be one.
- A cache of woven classes would spare at most Byte Buddy's 740 ms, and whoever could write to it could take the guards out of the JDK. It was not built.
- To weave on a second thread, beside `main`, risks deadlocks between class initialisers. It was not built.
