# A process that shared the program's port got its calls

**Found by** an independent tester (a model).

**How it showed.** Two gRPC servers bound one port with `SO_REUSEPORT`. That of ads got 7 of 12 calls with a faith.

**Cause.** The kernel was asked for a listener on the port, and names only one.

**Fix.** It is asked for the other end of the connection itself. A connection that is not yet accepted has no owner, so then all of the port's listeners must be the program's. To wait for the accept would stall servers that accept only once data has come.

**Cost.** While the port is shared, some of the program's own calls are refused too.

**Test.** `LastingLabelsTest.aProcessThatSharesTheProgramsPortGetsNothing`.
