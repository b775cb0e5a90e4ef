# old-primary-read-after-clock-step

**Found by** the authors of the keepers, and listed as a limit.

**How it showed.** A primary's keeper froze, and its machine's clock stood still or was set back by as much. Its last lease looked new, so guards read old rows and labels there after a write to its successor.

**Cause.** The server measures what is left of the lease on its wall clock.

**Fix.** Each answer has the server's time, and the guard compares that with its own monotonic clock. What the server has lost is taken off the lease, until 0.42 s after the loss was seen, when every earlier grant has run out.
A guard that has no earlier reading waits for one confirmed commit, which a replaced primary cannot have. One that comes from another server's lease within 2 s skips that, as a shard cannot fail over twice so soon.

| Not taken | Why |
| --- | --- |
| Count from a standby's next answer | Each renewal would wait for one or two heartbeats, and JDBC renews on a request's path. |
| The lease as an uptime | It misses a machine whose clocks all stand still, and keepers and schema would have to be upgraded together. |
| Wait out one lease at each new server | It would add 0.4 s to each failover. |

**Cost.** One more column in each renewal, and one commit when a guard first meets three copies. So a new guard reads nothing while no standby confirms commits. A step back of over 0.3 s holds statements for 0.4 s.

**Left.** A guard that first meets the server just after such a freeze, before any standby has voted, trusts it for up to 0.4 s. A whole election and a write would have to fit into that.

**Test.** `StoppedClockTest`, for a running guard and a new one.
