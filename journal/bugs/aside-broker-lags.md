# A broker that stands aside may be behind when it is needed

**Found by** a [run on a tenth of the fleet](../three-tenths.md).

**How it showed.** A starved broker had stood aside for 90 s when another was killed. Appends failed for 2 s while it caught up, and 8 s of traffic were lost, together with a primary's failover.

**Cause,** by reading. Such a broker is only fenced, so it goes on copying, but no write waits for it. It falls behind by as much as its host withholds, and a write needs two copies in sync.

**Open.** It was not reproduced, and no fix was tried. To bound the lag, writes must wait for that broker, which is what [standing aside](../starved-brokers.md) avoids. To acknowledge with one copy meanwhile could lose records.
It has no test, since the lag needs a host that withholds CPU under heavy load.
