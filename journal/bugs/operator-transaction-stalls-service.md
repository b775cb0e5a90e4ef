# operator-transaction-stalls-service

**Found by** an independent tester (a model).

**How it showed.** While an operator's transaction had inserted into one table, a service's writers of another committed nothing for 10 s at a time.

**Cause.** The operator's trigger held the table's row in `pmesh.tables`. A raise of its high-water label waited for that on the guard's one spare connection, which every statement on three copies needs for the read lease.

**Fix.** A raise waits 20 ms for a lock, gives the connection back, and tries again until its timeout. It no longer holds it while it asks the control plane. Other statements can wait there too, so a lease that
cannot get that connection in 100 ms is renewed on a second one.

**Cost.** That connection, until it has been idle for 5 to 10 s. A raise can start up to 128 ms after the lock is free.

**Test.** `ThreeCopiesTest.aWaitForAnOperatorsTransactionHoldsUpNoOtherTable`.
