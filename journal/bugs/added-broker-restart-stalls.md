# added-broker-restart-stalls

**Found by** `AddedBrokerTest`, once, [on a crowded machine](failures-on-a-crowded-machine.md).

**How it showed.** A fourth broker was added, and two of the three old ones were restarted with its address. Three minutes later, four were still not serving.

**Cause.** The new node can win the controllers' election. An old node's controller follows it, as the winner sends its address. But Kafka's broker looks the active controller up in the list that it was started with.
So it sent no more heartbeats, logged nothing, and stayed fenced. Before any restart, such an election fences every old broker. The logs of the first failure were not kept. Freezing the old nodes until the new one won gave the same stall.

**Fix.** A broker takes an address that its list lacks from its own controller: `UnlistedLeader`.

**Not taken.** Barring the new node from elections until all list it. When it has the longest log and one node is down, there might be no winner.

**A second cause** showed in those logs. Before any restart, no peer calls the new node, so it stood aside "as no peer can connect to it". `AddedBrokerTest` passed only if it saw that node in its first second.
A node no longer tells one that it does not list that it could take over.

**Test.** `HalfAddedBrokerTest` has one for each cause, and each was seen to fail without its fix.
