# `StoreFaultsTest` fails when keepers start slowly

**Found by** a full run of the checks on a slow host, and repeated by an independent tester (a model). After the restore, a shard had too few reads in its 22 s. No label weakened.

**Mended.** A keeper [no longer holds back its vote](election-skips-witness.md) for its first call to the roots. The stand-in asks for a shard's primary once, so it cannot kill two copies. The test and its workload are unchanged.

**It is still open.** At a load of 110 to 330 on 32 cores it failed again, and this time the logs were kept:

| After the keepers' start | Seconds |
| --- | --- |
| The restored server takes connections | 11.6 |
| The election ends | 15.3 |
| It is the primary | 17.1 |
| A standby has caught up | 23.6 |

At a load of 30, the whole took about 8 s. So the first call was a wrong guess as the main cause: half the time passes before the keeper has started its server.
A profile at a load of 50 has the server launched after 1.44 s. Opening the class path's jars takes 0.45 s of that, the JSON library 0.32 s, and keys and TLS 0.25 s. Nothing in it waits, so only less work would help, and no order of steps.

In the same run `ShortRunTest` stalled for up to 32 s. `faults.json` ended with suspended roots. In its rerun at a load of 145, a wiped root had not rejoined when the next got an old disk.
`FrozenStandbysTest`, which had also failed once, passed seven runs at loads of 48 to 207, three of them on one shared core. Its cause is not known.

It failed in the same way at a load of about 200, where the restored shard had its primary some 24 s after the fault.
At that load the engine's `HazardsTest.aClientThatStopsReadingHoldsUpNeitherMemoryNorATightening` once timed out. It takes a second of idleness for full buffers, which a starved engine may show too. That cause is read, and not shown.
