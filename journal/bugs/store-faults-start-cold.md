# StoreFaultsTest met its first fault before any write

Found by the developers (models), in a full run on a busy machine.

**How it showed.** No write was acknowledged in the 7 s before the first fault.

**Cause.** The test had no warm-up, so its clock started while the services had opened no connection and loaded none of the guard. That work needs cores.
With the same traffic and no faults, the first write took 1.7 s at a load of 28. With all the run's processes held to one shared core, no read or write came in 14 s, and attempts to connect timed out.

**Fix.** The test warms up for 15 s. It still demands writes between second 0 and the first fault, and now reads back those of the warm-up too. Its faults, seed and limits are the same, though the arrivals shift.

**Left.** The warm-up goes by the clock too. On the one core it was not enough, and the first write came 34 s after the traffic began.

**Cost.** 15 s.
