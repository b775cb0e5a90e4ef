# Exits that nobody wrapped

The adapters checked what went through them, and everything else was open. `System.out.println(faith)`, Log4j 2, an uncaught
`NumberFormatException`, an MDC value left by the last request and a post with the JDK's own HTTP client each got a religion out under
default settings. The agent now guards sockets, files, child processes, standard streams and three loggers.

## Naming an exit

| Option | Why not, or why |
| --- | --- |
| A new `connections` section, or an `addresses` key on a sink | It changes the stored format. Approvals, the diff and the fence would each have to learn that moving an address between sinks is a loosening. |
| A list of allowed addresses with no purposes | It opens the address for every label. |
| A sink whose name is the address: `net:HOST:PORT`, `file:PATH`, `log:SERVICE` | Chosen. Not one line of the policy module changed, and prefixes give wildcards. |

The price is that a wildcard can only end a name, so `*.example.com` cannot be said. A short prefix such as `log*`, meant for
topics, would match `log:web` by chance, so an exit's entry must be a sink.

With no entry, the log takes public data only. "Categories that allow every purpose" was the other candidate, but a combination or a
declared purpose can still restrict those, and nobody has said what the log is for.

## Whose bytes does an I/O thread write?

The JDK's HTTP client and Netty write on threads of their own, from queues that the agent does not see.

| Option | Outcome |
| --- | --- |
| Check at connect only | A kept-alive connection that a public request opened takes the next request's religion. |
| The zone of the writing thread | It has none, or that of a request which happens to flush another's bytes. |
| The join of the zones that are live | A request can end before its bytes are written. |
| Follow each client's queue | One instrumentation for each library and version, and an unknown client leaks. |
| The join of all that the process has ever held | Chosen. It is sound for any client, and costs one `covers` when a zone starts or rises. |

It refuses a public request to an ads address once the process has seen a religion. That is a refusal and not a block, since nobody
knows that the bytes are forbidden, and it names the adapter that does know. It also means that an event loop never waits for the
audit, whose client may share that loop. A thread that blocks in a zone is taken to write its own bytes.

## Telling the mesh's sockets from others

By address was the first idea. But a stock client posting to an origin that `MeshHttpClient` has declared would then pass, and that is
the very mistake to catch. So each socket is marked as it is made: gRPC's by a channel option, HTTP's by the client that owns it,
Kafka's by its TLS factory, and PostgreSQL's by a connection property, as the driver connects on another thread once a pool sets a login
timeout. A write then costs one look-up in a weak map for each system call.

## Buffers

A writer that is opened before a request, written in it and closed after it flushes in no zone. Checking such flushes against all that
the process held would stop every metrics and temporary file. Instead the JDK's buffers flush each write of a zone that holds data. A
denial closes the stream, as the bytes are still in the buffer and `close` would send them.

## Exceptions

Crash reports from no zone must stay readable, and an exception is how data most easily gets there. Scrubbing known messages out of
what is printed fails on escaping and on long lines. Checking only `printStackTrace` and the loggers misses `"failed: " + e.getMessage()`.
So the message itself is withheld from code in no zone, and an exception that wraps it there copies only the notice.

Advice on `Throwable`'s constructors overflowed the stack on JDK 17, and showed only as an assertion message from the instrumentation
library. Linking the first `invokedynamic` of a shape makes and drops a `NoSuchMethodError`, whose constructor was the call being
linked. A dummy constructor now links the same shape first, and `Throwable` is woven again afterwards.

## What an independent trial found

Programs written without reading the guards got a faith out as a name: of a folder, an empty file, a renamed file, a logger, a thread,
and the source in `logp`. The cut-down event had kept logger and thread on the belief that they cannot hold data. Others used a Jackson
generator that the next request flushed, Tomcat's access log, and the reply buffer of the JDK 25 HTTP server.

One more logged a local variable after its scope. A thread now remembers the zones that it has left, and its loggers go by that. The
same rule for `System.out` and files was rejected: a command-line program could then never print a result after its first labelled
request. Checking every shared file against all that the process held was rejected too, as public requests could then no longer append
to one. So a buffer in a library that the agent does not know remains a hole.

## Old class files

All tests passed with gRPC's copy of Netty, and the first run of Reactor Netty 1.2 died with a `ClassFormatError`. Netty 4.1 is built
for Java 6, whose class files cannot hold `invokedynamic`. The agent now raises such a class to Java 7's format first. After that, OkHttp
4.12, `HttpURLConnection`, Reactor Netty and the JDK's client each posted a religion to a matchmaking address and to no other, on JDK 17
and 25.

## Cost

Installing the agent took 1.19 to 1.30 s of the starting thread's CPU with these guards and 1.01 to 1.14 s without: six runs each, JDK
17, at a load average of about 70 on 32 cores. Library classes are woven later, as they load, and are not in that figure.
