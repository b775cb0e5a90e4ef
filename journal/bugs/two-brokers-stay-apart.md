# Two brokers seemed to stay apart, as another process had stopped one

**Found by** a full run of the tests. It had passed in the six before.

**How it showed.** In `BrokerFailoverTest`, node 1 of three was dead and node 0 was frozen. After the thaw, a client of node 2 got no metadata for three minutes.

**A wrong guess.** The logs were first read as an election that node 2 won and never took up, with the two nodes' parts swapped.

**What the logs show.** The brokers did no wrong. Node 0 woke 1 s after node 2 had turned clients away, where the test waits 8 s, as a passing run confirms. Both served again within 0.2 s.
Node 0 then shut down in good order, and left `.kafka_cleanshutdown`, before the test's next write. So something outside the test sent it `SIGCONT` and a signal to stop. Node 2 was alone from then on, and rightly served nobody.

**Cause.** The sender is not proved. That machine has 32,768 process ids, which threads take too, so a full run reuses them all the time. Three places could signal a stranger:

| Place | How | Now |
| --- | --- | --- |
| `pmesh down` | It knew a node by its id and a start time to within 5 s. It sends just those two signals. | The start must be the same tick. |
| Stopping or killing a node that had ended | The JDK lists descendants by the id alone, so those of its next owner got `SIGCONT` and `SIGKILL`. | A process that has ended has none. |
| The shell that reloads PostgreSQL's certificates | It went on for as long as anything had the server's id, and sent it `SIGHUP`, on which a JVM shuts down. | It holds the server's folder in `/proc`. |

**Tests.** `ChildTest.aNodeThatHasEndedTakesNoChildOfTheProcessThatGotItsNumber` and `TopologyTest.aListOfProcessesOfFormatOneOpens` stand in for a reused id. The third has none.

**Since.** `BrokerFailoverTest` passed in two more runs at a load of about 100. The senders of signals were not recorded.
