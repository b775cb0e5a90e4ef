# K69

Open, rank 3. Its cause was read from the code, and no fix was built.

**How it shows.** A labelled event that the log may have is withheld from an appender that keeps or queues it.

**Why it stays.** Such an appender writes later, on a thread of its own and to a place that the agent does not know. A check as the event is queued would not hold after a tightening.

**Test.** `files.OpenBugsTest.anAllowedEventForAnAppenderThatQueues` is expected to fail.
