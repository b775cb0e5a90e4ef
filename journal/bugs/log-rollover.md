# A rolling log was never compressed, and a restart overwrote its archives

Found by an independent tester (a model). With Spring Boot's default pattern, 849 of 2,000 allowed lines were lost.

**Cause.** When a labelled request's event set off the rollover, Logback's compression task got that request's label. The `.gz` was then denied as
an unlisted file. After a restart Logback saw no archive, counted from 0 and replaced the plain files. Log4j 2 failed to compress in the same way.

**Fix.** The rolling tasks of both loggers are plumbing, and get no label: they only move lines that have been checked. So is Logback's task that
rereads its settings. The finder suggested "any task handed on while a log event is written". Going by class also covers a task that is scheduled when
a request is first to load the logger, and cannot free a task that an argument's `toString` starts.

**Cost.** None.

**Test.** `RollingLogsTest`, for both loggers, with an event that is allowed and one that is cut down.
