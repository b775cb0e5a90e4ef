# engine-dead-client-holds-locks

**Found by** an independent tester (a model).

**How it showed.** A client lost power while its write was at the engine. Other writers of the row still waited after 40 s.

**Cause.** The engine's sockets do have short keep-alives, but Linux sends none while a reply is unacknowledged.

**Fix.** `SilentPeers` watches the engine's sockets too, and closes them through Netty. It found a descriptor by its two ports, which is ambiguous for accepted
sockets, so it now compares the peer's address as well.

**Cost.** A search of the process's descriptors for each new connection.

**Test.** `SilentClientsTest.clientThatLosesPower...`, which timed out without the fix.
