# busy-failover-is-slow

**Found by** [the fifth run](../three-tenths.md#the-fifth-run) on three tenths of the fleet. It is open, and was not reproduced.

The first guess was that clients reconnect when statements are late. By a reading, a pipe keeps its connection for 10 to 30 s, so that is not it.
Two other burdens of the new primary are gone since: [clients' probes](probes-keep-a-primary-busy.md), and [a rewind of minutes](rewind-outlasts-log.md).
It still begins with cold backends, and forces a checkpoint after 2 s, after which each page's first change logs the whole page.
