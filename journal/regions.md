# Three regions

**The question.** Do three regions 70 ms apart survive the loss of one? **It is only partly answered.**

The stand-in's role `region` deals every process, and one replica of each store, out to three. Replace the evening peak's timeline with one like this, and run it at `--rate 50 --scale 0.1`:

```json
[{"at_s": 0, "op": "slow_net", "role": "region", "count": 3, "delay_ms": 35, "for_s": 60},
 {"at_s": 25, "op": "kill", "role": "region", "count": 1, "for_s": 25},
 {"at_s": 38, "op": "tighten", "rules": [["photos", "analytics"]]}]
```

All three runs kept every promise.

| Run | Requests within their deadline, mostly of 1 s | Tightenings |
| --- | --- | --- |
| No delay, as the machine had no `nft`; quiet; 32 of 94 processes killed | All but 3 of 3,415, through the loss and the return | |
| With the delay, folded to ten services, on an overloaded machine | None for 7 s after the delay began, then from 6 to 89% a second. About 90% from 15 s after the loss. **Almost none in the 20 s after the region's return.** | 1.2 s with three regions, 1.4 s with two, 9 s in the return |
| The same at 100 a second, with a set of firewall rules for each process | Almost none: a hop took 486 ms | 5 to 20 s |

The last was probably the rig, whose one thread carries every delayed packet; it now has one set of rules for each region. Whether the failed return was the rig, 14 JVMs starting on its cores, or the mesh is not known. It needs a quiet run with the delay.

A lost region was killed here, on one machine, so its enforcers' deaths were proved. One that is cut off would delay tightenings for a reserve. Nothing prefers a caller's own region, so most hops cross.
