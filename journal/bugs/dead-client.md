# A service that lost power kept its row locks

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** Other writers of the row still hung after a minute.

**Cause.** The server's answer was never acknowledged, and the kernel sends no keep-alive probes in that state.

**Fix.** The guard sets `tcp_user_timeout` and the keep-alive times for each of its sessions. As a setting of the server it
would have missed servers that the mesh does not run, and would have cut a dump that is piped to a slow reader.

**Cost.** A service that is paused for 10 s in the middle of a large result loses that connection. Clients of the query
engine are not covered.

**Test.** `PooledConnectionTest.serverGivesUpOnASilentClientWhateverItsOwnSettings`, which checks the socket. Dropping
packets needs root.
