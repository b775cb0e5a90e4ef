# A pool that never connected again

**Problem.** In one run of the promise check, a service's `QueryClient` failed every query for 100 s, through two restarts of the
engine. Its pool had no connections and opened none. The engine had been frozen during the service's very first query. There was no thread dump,
and the log said nothing.

**Wrong guesses.** A login with no timeout, and a deadlock between class initialisers. But the pool sets a login timeout, and the
same process's other pool worked.

**Cause.** HikariCP asks its first connection for the level of isolation. If that fails with a connection error, it logs a warning,
which that run's settings hid, and takes the question as answered. It then sets the level -1 on every new connection, which the driver refuses.
A test that closes the first connection at that call gave the run's message. So the cause is matched by its symptom, and not proven for that run.

**Fix.** `QueryClient`'s pool names a level and then resets it, since a caller's options may ask for another. Users make their own pools
over the guard, so the guard answers the question itself outside a transaction. That covers the engine's pool too. I had first named a level there as well,
which would have overridden a database's own default.

**The first fix was too narrow.** The promise check hung a pool again, and a proxy that cut the first connection at each packet in turn
showed where: during the pool's own `isValid`, whose answer it ignores. The driver then counts as closed, and the guard passed the question on.
It now answers for a broken connection too, and throws only once its caller has closed it.
