# Why a check reads two clocks

## The problem

Against other engines a check should be 5 times as fast on small labels and 25 times on large ones. It spends 55 ns on the lease's clock:
`nanoTime`, which nobody can step, and the wall clock, which goes on while a host is suspended. Could one reading be as safe?

## Options

| Reading | ns | What stretches a lease |
| --- | --- | --- |
| Both, as now | 55 | A suspension together with a backward step, with no reading between them |
| `nanoTime` alone | 26 | Any suspension |
| The wall clock alone | 28 | Any backward step, or a slew beyond the drift allowance |
| The wall clock, and both only when its millisecond has changed | not built | A pause during which the clock is stepped back by as much, or a wall clock that stands still |
| `nanoTime`, with a thread that watches for suspensions | not built | Any suspension: a checking thread can wake before the watcher |
| `CLOCK_BOOTTIME` through JNA | 95 | A virtual machine that is paused and learns of it only by a step of its wall clock |

The times are the best of 20 loops on a busy machine. The fourth option came closest. It needs a coincidence to the millisecond, and is wrong
for one millisecond. But today an ordinary pause is safe whatever the wall clock does, and the fence's assumptions say so. The fifth is the
ticker thread that the first rule of the fence forbids. The last is slower than two readings, as Java 17 has no cheap native call.

Both readings stay. One would not have met the goals either: they allow about 20 and 45 ns for the whole check, and the mask takes 20.
What could go was reading the clock twice for one check. An entry did, and a hand-over did up to four times (9634382, fbbc3ac).

A later goal of 50 ns for a check, where this clock takes 44, is missed for the same reason. Reading the wall clock only when `nanoTime` has moved by some
microseconds would meet it in a benchmark's loop, and gain nothing in a service, whose checks are further apart. It was not built.

## A third clock, now and then

The first row's hole was real, and the simulation hid it by reading the clock around each step. `CLOCK_BOOTTIME` closes it, but at 95 ns it cannot be in every check.
It is now read when the wall clock has jumped either way, and otherwise once in each millisecond of `nanoTime`. A host runs for longer than that while it goes to sleep,
wakes up and has its clock set, so the first check afterwards reads it. A reading takes 56 to 58 ns of the thread's CPU in a loop, against 55 before (two interleaved runs on a busy machine).
A check that is the first of its millisecond pays the 95 ns as well. Loading JNA takes 110 ms at the start, which is new for control nodes.

`/proc/uptime` is the same clock with no native code, but counts in steps of 10 ms, twice the shortest lease's margin. The simulation now has a fault that suspends a host
and sets its clock back by exactly as much. Without the third clock, seed 75 delivers a forbidden flow. No real host was suspended.

## Is the comparison fair?

It was kind to us. Every engine had its label ready in its own form, as a sender does. A receiver gets bytes. Ours must be decoded, and hashed
for the count of flows, while accumulo-access and jCasbin work on the text as it comes. `PeersBenchmark` now times both, and from bytes those two
beat the enforcer on small labels. That led to hashing only the words of a label that are not zero (20b066e): from 140 to 159 ns down to 115 to 120
for two categories, and no change for forty.

It is kind to the peers in that they hold no lease and count nothing, and each call to jCasbin hits its cache.

An early survey had accumulo-access at 561 and 5,274 ns, where we get 94 to 125 and 1,700 to 2,800. Its code is gone, so the gap can only be
bounded. The version is the same, and its Cedar figures were like ours, so the machine is not the cause. The library parses its expression on every
call, and its cost follows the form of that (ns, busy machine):

| Terms | Short names | Our names | Quoted | Validated first | Each a choice of three purposes |
| --- | --- | --- | --- | --- | --- |
| 2 | 78 | 86 | 252 | 214 | 184 |
| 3 | 113 | 176 | 268 | 270 | 333 |
| 40 | 1,746 | 2,792 | 3,791 | 4,239 | 3,382 |
| 60 | 2,866 | 3,970 | 6,091 | 5,918 | 5,668 |

Three terms an input, in any of the last three forms, give the survey's large figure and about half its small one. Its jCasbin, whose cost
follows the length of the text, was 7 to 9 times slower than ours, which also points to longer labels. We keep the form that is quickest for the peer.
