# neighbours-crash-unreported

**Found by** an independent tester (a model).

**How it showed.** A machine's two services crashed together, and a tightening waited out their reserves.

**Cause.** A process engaged an undertaker only when it was alone, so each of the two counted on the other.

**Fix.** On a machine with no warden, the process whose will has the least name engages one, however many others run.

**Not taken.** One for each process. A crash of many would start as many JVMs.

**Left.** Services that die with their machine's warden are reported when it or a new service starts.

**Test.** `ReserveTest.soIsThatOfAllAMachinesServicesAtOnce`.
