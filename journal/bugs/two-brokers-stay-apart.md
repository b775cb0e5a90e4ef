# two-brokers-stay-apart

**Found by** a full run of the tests. It had passed in the six before.

**How it showed.** In `BrokerFailoverTest`, node 1 of three was dead and node 2 was frozen for about 8 s. After its thaw, a new client that began at node 0 got no metadata for three minutes.

**What the logs show.** Node 0 turned clients away, and "serves again" 0.2 s later. Node 2 refused heartbeats with "The active controller appears to be node 2" for four seconds,
then with "No controller appears to be active", and then turned clients away for good. Node 0 never turned them away again.

**Open.** The cause is not known, nor whether 0.2.0 has it. A guess: node 2 won an election but never became active, and no later election succeeded.
Node 0 may not have noticed that.
