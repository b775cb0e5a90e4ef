# Trying the product with programs written in a hurry

## The problem

The promise check's clients use the adapters as intended, so it was clean over 27 million transfers while 29 of 35 short, ordinary programs
leaked, lost data or stalled. Mending those 35 would show little, as the fixes were written to them. So two sets were written by a model that had
only the manual, each program with its allowed flow beside the forbidden one.

## Results

| Set | Subject | Commit | Programs | Leaks | Allowed flows that failed |
| --- | --- | --- | --- | --- | --- |
| 1 | Threads, caches, reactive streams, logs, files | 1ad95f1 | 124 | 37 | 13 |
| 1 again | | 012ab3e | 123 | 4 | 14 |
| 2 | Kafka, JDBC and mappers, gRPC, servlets | 012ab3e | 159 | 12 | 15, and one hang and one batch's public record withheld |

Neither set was clean when it was first run, and no third was written. Fixes for nine of the second set's leaks and for its hang came after that run.
The other three are a Hibernate session and a request's attribute across a sub-zone, and a channel's user agent made from data.
The first set's four are two thread locals, and two values that code carries from one scope to the next in a variable.

## What it taught

- The first set ran when all 35 known cases held, and 30% of it leaked. Known cases measure nothing about the next ones.
- Stores and exits can be closed by a list of what is allowed, because all bytes leave through a few system calls. In the second set, only two leaks
  came from the Kafka adapter and none from SQL. Memory has no such narrow place. Each library that holds a value between requests needs advice of its
  own, so there the agent is still a list of hazards, and a third set would find more.
- An error's advice is part of the attack surface. Six programs leaked by doing what "no zone" told them to.
- Labelling a library's cache can close everything: one request with religion that was first to post an event's type blocked all later posts.
