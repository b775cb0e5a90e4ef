# roots-leaderless-under-load, slow-roots-fence-late

**Found by** [runs on a crowded machine](failures-on-a-crowded-machine.md), with no logs. Neither has been reproduced as a lasting stall.

**What was tried.** Three control nodes shared one core with busy loops, on a machine at a load of 150 to 200. They were given a first policy, killed, and given a second. Each case ran once.

| Busy loops | First policy fenced | After the restart |
| --- | --- | --- |
| 1 | 44 s | 40 s |
| 4 | 70 s | 62 s |

Two thread dumps, 36 and 42 s after a start, each had the main thread and the root's thread runnable, loading or linking classes. The main thread had been given under 3 s of the core.
So these starts were slow for want of CPU, and waited for nothing of the roots' own. One leader was lost before its followers had answered once, and the next election held. No root had to start over.

**Not tried.** Slow disks, beyond [slow-roots-elect-nobody](slow-roots-elect-nobody.md).
