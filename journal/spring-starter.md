# The Spring Boot starter

## The problem

Tried as a new user would, a standard Spring application ran on its sixth start, after 53 lines of configuration. Its next
migration failed, because enrolment had given Flyway's history table a label column. `@KafkaListener` could not be used at all.

## Choices

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Two versions of Boot | One jar, built on Boot 4, that changes beans by their Spring Framework types | Boot's customizer interfaces, which moved to other packages in Boot 4 and would need a jar each |
| Listeners | A container of our own over `GuardedConsumer` | Spring's container over a guarded `Consumer`. It polls many records and calls the listener later, so the check would come before the hand-over, and the audit, commits and zones would be written twice |
| What that container cannot do | Stop the start, and name the cure | Ignoring an error handler or an `Acknowledgment`, which changes when a record counts as done |
| Migrations | An operator's connection, and enrolment after each | DDL through the guard, which cannot trace it |
| History tables | Left out of enrolment by name, so no guard can read them | A default label, which would weaken the rule that an insert without a label fails |
| `@Scheduled` | A subclass of Spring's processor, which wraps each run | A scheduler's task decorator, which sits outside Spring's error handler, so one refusal would end the schedule. An advisor, which needs a proxy for each bean |

The rejected options were reasoned about and not built. Nothing in the SQL guard had to change: Hibernate asks for a default id with
a `nextval` of its own, and its validation and a pool's test query read no table.

The agent tells a service's code from libraries by who starts the enforcer. Under a starter that caller is Spring, all of which would have
counted as the service's. So `Enforcer.connect` can be given the application's class.

## What failed

- **The packaged jar.** The example passed on a class path, and as `java -jar` its first request with a label ended in a `StackOverflowError`.
  The agent labels each new exception. The first time, that loads a class, and a nested loader catches its parent's `ClassNotFoundException`
  on the way, which the agent labels in turn. A list of classes to load beforehand had missed one. Now a thread that is labelling an exception
  skips those that this causes. Any service in a nested loader had the fault, with or without the starter.
- **`@Scheduled` on Boot 3.** Its runs had no zone, and were refused. Spring 7 changed the value of the constant that names the processor's
  bean, and the compiler had copied it in. The starter now finds the bean by type. Only the trial on Boot 3.5 showed it; CI runs Boot 4 alone.
- **The test annotation.** It first opened its zone in a JUnit callback before the test and closed it after. The next test class then began with
  religion on its thread. Now only the test's own methods are in the zone, and what the thread kept is dropped between tests. Both changes were
  made at once, and which shared value carried the label was not found.

## Creep

The example keeps its `visit` table open by writing before it reads the faith, and by giving the table purposes, so that the wrong order is
blocked. `pmesh why` names the services that wrote a category into a table, from the counts that the audit has anyway. Naming the very
statement would need a record at each rise of a high-water label, and so a new stored format. That is not built.

## Figures

On a busy 32-core machine the example starts in about 14 s, and its test takes 55 to 65 s with a new cluster and two starts.
