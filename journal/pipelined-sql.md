# Pipelined SQL

## The problem

A tenth of the fleet held 22,000 requests a second and failed at 28,000, with 30% of its cores idle. Statements waited for one of eight blocking connections, each of which kept a thread and a backend for every round trip.
A shard had 720 backends at three tenths. A larger pool would only add to those.

The floor for a read is one round trip, on one connection whatever the rate. A write adds a flush and the standby's round trip, during which its backend can do nothing else.

## The driver

One connection, lookups of 200 bytes, Poisson arrivals, no TLS, three turns in alternation on a shared machine. The CPU includes the generator's. The program is in the commit "Compare drivers and ways to pipeline writes".

| | Vert.x 5.2.3 | r2dbc-postgresql 1.1.1 |
| --- | --- | --- |
| CPU a lookup at 2,000 a second, µs | 85 to 113 | 130 to 168 |
| Offered 20,000: completed; µs | All; 32 to 35 | 6,600 to 7,500; 84 to 93 |
| Offered 5,000 with a round trip of 1.5 ms | All, p99 2.5 to 3.0 ms | 535 to 589 |

The guess that both pipeline was wrong. r2dbc joins each statement's messages to a sink that it closes only after the answer, so that it can prepare again, and sends those in series. Vert.x writes Bind, Execute and Sync for each statement at once,
and completes it at ReadyForQuery, so an error stays with its own. Its source and the tests showed four traps:

- It takes a parameter's type from the server, and narrows a `long` to an `int` in silence. The client casts each parameter to its value's type, as JDBC would send it.
- It reads `varbit`, `xml` and some others as null, and a row with a time of `24:00` hung its whole connection. The client takes a short list of types from it, and has the server print the rest.
- A commit whose wait for the standby was cancelled is a success with a notice. The client watches for that notice.
- An error that ends the connection is given to every statement under way. The client takes it for an unknown outcome, whatever its state.

gRPC's Netty is shaded, so the driver cannot share a service's event loop. Each statement still crosses threads twice. Shading Vert.x onto gRPC's copy was not built.

## No rule twice

The guard makes a `Trip`, and judges its answer. The client only carries it. Whatever a trip does not settle runs again on a guarded JDBC connection, so errors get their labels and blocks their records in one place.
The JDBC driver also finds the primary, and a pipe copies the settings of a session that the guard has set up. The driver is only ever called on its own thread and in no zone.

A statement that waits for the pool runs in a copy of its zone as it was at the call. Otherwise a row's label would depend on how long its write had queued.

At first the agent took the client's tasks for the application's, as its package was not on the list of the mesh's own. Every test passed, but each request's zone followed it into the driver, and stack walks for Vert.x's futures took
2% of the stand-in's services' CPU. Only a profile showed it.

## Writes

A backend runs its pipeline in series, so reads have connections of their own. Inserts, with a synchronous standby and 0.5 ms added each way on every link; median and p99 in ms, the middle of three turns:

| Connections | 200 a second | 1,000 a second |
| --- | --- | --- |
| 1 | 6.2; 21 | Only 314 to 458 completed |
| 2 | 4.3; 7.4 | Only 660 to 949 |
| 4 | 4.6; 9.7 | 5.0; 11.5 |
| 8 | 4.4; 10.1 | 5.0; 10.7 |
| 1, and those that wait share a commit | 5.8; 11.0 | 7.5; 13.5 |
| 4, likewise | 4.8; 8.1 | 4.2; 9.9 |

So pipelining alone gives a write little: a connection commits about 350 a second. Sharing commits removes that ceiling for 1 to 3 ms. The client does so for plain inserts, on two connections.
Upserts and updates get up to eight and share nothing, since two such transactions would deadlock on busy rows. That was argued, not measured.

At most two commits are under way on a connection. The rest wait in the client, where a failover leaves no doubt about them, and where they are checked again if the policy changes.

### Upserts share commits too

On a tenth of the fleet, clients earned up to 32 connections for their upserts, and primaries had 227 to 261 backends. The argument above was too fearful. A deadlock needs two rows that are both in two commits at once,
and it only costs the 50 ms of a pipe's lock timeout, after which each write runs alone. So upserts now share commits on two connections, with one commit under way on each. After two such timeouts in a second, they run alone for 5 s.

The next run had 141 to 198 backends, and the databases took 328 µs a request in place of 360. A write's median was 13 to 20 ms, where it had been 18. That is one run each, on other machines and beside other changes.

## Overload

The first version did not recover. On a tenth of the fleet at 40,000 requests a second, a shard failed over, and its writes then failed for the remaining 45 s. The new primary started about 2,200 processes in that time.
The logs fit this loop. The queue sent its oldest write, which had no time left. Its timeout cut a healthy connection, and told the guard that no standby confirms commits. Each new connection cost the busy server a handshake and a cold backend.

- A late statement now fails alone. A connection is cut only after it has answered nothing for 10 s, or for 30 s behind a commit.
- A queue of more than 0.1 s sends its newest first, and the lease's renewals join no queue.
- A third or later connection waits twice as long as the one before took to open.
- A text leaves the pipes only after three waits for a lock in a row. One busy row used to send all its table's writes to the pool.

The mended client [recovered in one smaller trial](bugs/pipeline-overload-untested.md), and what each of the four gains was not measured. Nor was the stand-in timed with and without the client: the one attempt ran out of time.

## Reads on a standby

A read must show every acknowledged write. Three ways to know that a standby has them:

| Way | Catch |
| --- | --- |
| Ask the primary for its position, as `Replay` does | The slow machine stays in each read's path |
| `remote_apply` on both standbys | Either standby, when slow, sets the rate of writes |
| Ask both standbys what they have received | Needs both, and two or three round trips |

Only the third was built. Each commit is on one of the two before it is acknowledged, and the primary's lease shows that no other server has committed. As it is dearer than a healthy primary, it is used only while that one is slow.
The lease's renewals show when it has recovered, so no caller's read is spent on finding out.

A busy standby has never replayed all that it has received, so nearly every read took the third round trip. The reads now follow that last question in the same packet, and their answers are dropped if it shows too little. That was not timed.

An answer also [waits for the primary to show as much](bugs/standby-read-goes-back.md), which puts that machine back in the path whenever there are writes.

**Why not always?** On a tenth of the fleet, primaries are 75% busy and standbys 15%. But a client there has about 1.3 reads for a shard in each round trip. So each read would cost it three packets in place of one, on machines that are as busy as the primaries.
That is arithmetic, and was not run. It would pay from about ten reads a round trip. To use a standby's cores, put another shard's primary on its machine.

## Reads that go together

A primary that fell behind got no relief: each lookup still came in its own packet, ran as its own transaction and left in its own packet. Now a pipe that lags takes no more reads, and those of one text that wait go as one transaction.
A pipe lags when its oldest statement has taken 2 ms more than twice its fastest ever. A limit on depth would have cost a second round trip to any parallel reads, and a fixed time would always hold back a distant client.

Twenty unguarded clients with TLS read rows of 200 bytes from a server that was kept on one core. Old and new alternated, on a machine with a load of 50 to 100.

| Reads a second | Before, in three runs | After |
| --- | --- | --- |
| 8,000: median, ms | 2.1; 1.7; 2.4 | 3.0; 1.8; 3.1 |
| 24,000: p99, ms | 82; 45; 92 | 31; 37; 40 |
| 36,000: p99, ms | 235; 281; 122 | 120; 59; 158 |
| 50,000: share within 250 ms | 22%; 27%; 92% | 99.9%; 100%; 86% |

I had expected the server's CPU to halve. It fell by a tenth, and only at the last rate, from 21 µs a read to 19. On loopback a saturated server already saves its wake-ups, which make a read cost 110 µs at the first rate.
The price is up to a millisecond at the median on a busy server.
