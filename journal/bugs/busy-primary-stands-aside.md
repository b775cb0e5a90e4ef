# busy-primary-stands-aside

**Found by** a run on [three tenths of the fleet](../three-tenths.md#the-third-run).

**How it showed.** Two of ten primaries stood aside for "slow links" under full load, with no fault injected.

**Cause.** A probe counted against a link if any one of its 24 handshakes took 20 ms too long, and six such probes, half a second, were a verdict. That judges a link by its tail, which any queue lengthens.
`Strain` was to excuse a busy machine, but weighed traffic in bytes against the peak. Loading the tables had probably set that peak, and a tunnel in user space is filled by packets.

**Fix.** Keepers and brokers now judge a link by its best packet.

- It is *slow* once no handshake and no answer has crossed it in time for 1.5 s. A single quick one begins that time anew.
- It is *lossy* after 16 probes, about 4 s, in which some handshakes were quick and others still missing 150 ms later. Each probe without loss takes back two.
- `Strain` counts packets too. Under strain, "no peer can connect to it" takes 5 s, as a slow disk does.

**Not taken.** With no rule at all, a link of 50 ms cost 12.5 s of traffic in 16.

**Cost.** A slow link is noticed a second later, and a lossy one over three.

**Left.** A primary that neither standby hears for 0.4 s loses its term, whatever the reason: nothing tells that from a frozen machine. Why a third primary of that run lost its term is not known.
With this fix, [no primary was replaced](../three-tenths.md#the-fifth-run) at up to 90,000 requests a second. At 120,000 two were, and their logs were not kept.

**Tests.** `HealthTest.linksThatAreQuickOnceASecondAreOnlyBusy` and `steadyLossIsAnAilmentAndBurstsOfItAreNot`. The test of a slow link had been eased from 5 rounds to 12. It now names the very round of the verdict, and fails one sooner or later.
