# pipeline-overload-untested (not reproduced)

**Found by** the authors of `SqlClient`. Its first version [did not recover](../pipelined-sql.md#overload) from a failover under load, and the mended one had never met such a fault.

**The trial.** One client kept 4,000 upserts waiting on three copies, with a timeout of 1 s, on a machine with a load of about 150. Up to three in four failed in its first 12 s, while all was cold. The primary was killed after 20 s.

| Seconds | Writes stored in each | Failed in each |
| --- | --- | --- |
| 14 to 19 | 10,047 to 16,220 | 0 |
| 20 | 2,779 | 2,294 |
| 21 | 8,807 | 227 |
| 22 to 49 | 6,786 to 11,840 | 0 |

That is one run, of one client whose load falls when the server slows. A fleet that goes on at a fixed rate was not tried, and no test keeps this.
