# Whom a plain peer's reply raises

A faith that one request stored in Redis came back public to the next, since only writes to sockets were woven. The enforcer now knows all that each peer was sent.
The question here was who gains that label when bytes arrive.

| Option | Outcome |
| --- | --- |
| The reading thread | Right for a blocking client in a zone. An I/O thread hands the bytes on inside a library, where the agent carries nothing for the JDK's HTTP client or gRPC. |
| The zone that last wrote to the socket | Wrong for pipelined and multiplexed clients, and for pushed messages. |
| Refuse such reads | A matchmaking service could not use its own cache. |
| The whole process | Sound, and mirrors the rule for writes. Taken for every thread but a blocking one in a zone. |

The cost is that an exporter's acknowledgements raise the process until its collector is declared stateless. That label is one which the process has itself held, unless other services send there too.

Each read of a socket gains one look-up in a weak map. The mesh's own sockets end there.

## Stack walks

The exits walked the stack in five places that a request could reach.

| Was asked | Now |
| --- | --- |
| Is this connect the mesh's knock on a port? | Advice on the two methods that knock |
| Is this socket a servlet container's? | Advice where Tomcat accepts it |
| Is a logger reading the MDC? | The check reads it under a pass |
| Is this message a literal? | [No longer asked](bugs/K18.md) |
| Has a thread in no zone any frame of the application? | A library's thread is checked too, which closed a leak. Only the main thread is still walked, as test runners and Boot share it. |

The tests are `RepliesTest`, and one each in `DestinationsTest` and `PlainPeersTest`.
