# From three roots to five

**The problem.** It took a stop of all control nodes, and cost 8 to 10 s of all traffic.

| Option | Why, or why not |
| --- | --- |
| Raft's joint consensus, as for a replacement | Rule 5 counts a majority of one roster. Two of the old three and three of the new five need not meet, so rules 3, 5 and 7 would each need a joint form, and new models. Argued, not built. |
| A rolling restart with new flags | Each root would count with another number for minutes. |
| **A cold start in place** | No rule changes. Reserves carry the enforcers, and the wardens stay up for the audit. |

The price is a few seconds in which all five are needed, and a term before the next acknowledgement. Growth is in no model and not in the simulation. What is new in it is only that the list of roots is saved before a root starts over, and is in each report.

**Measured.** In the promise check's `--faults upkeep`, once, at a load of about 90: all five served 8.3 s after the command, on two JVMs that had just started. No transfer was refused or failed.
By hand during the evening peak, folded to ten services at 400 requests a second, the roots were away for 3.3 s. No request was lost then, or in a revocation 15 s later. That run did lose requests before, while its JVMs were cold on a full machine.
