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

## A primary that is silent because it is busy

The standbys' logs of that run show only that no lease was left at either election, which fits a handover and a silence alike. Both machines were about 73% busy, and their keepers were probing all the time.
I first suspected the end of a checkpoint, but the positions in the log do not fit.

**Reproduced.** A primary and its keeper were pinned to two cores, under `pgbench` with 160 clients. It lost its term within 3 s in both of two runs, by silence and with no ailment.
With 64 clients it stayed, but its keeper once stood 295 ms at a safepoint. Each probe of a slow keeper also cost it 24 new threads and TLS sockets. That the fleet's two had this cause is likely, and not proved.

**Fix.** Standbys wait 1.5 s for a primary that has said in the last 10 s that its machine is busy, or whose beat was late. Leases stay at 0.4 s, so no rule of safety changes, and a primary that dies is still replaced at once.
A busy machine sends no probes, whose results it ignored anyway, and a probe now gets a pooled thread and no TLS. These were not measured apart.

**Result.** The primary stayed for all 45 s in two runs of three. In the other, on a machine with a load of over 200 besides, it was replaced after 9 s.

**Cost.** A busy primary that freezes or is cut off is replaced 1.1 s later. More patience would take that past 2 s, so a silence of over 1.5 s still ends a term.

**Tests.** `RulesTest.aPrimaryThatSaysItIsBusyMayBeSilentForLongerUnlessItHangsUp`, and the one after it.
