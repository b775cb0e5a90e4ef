# How a transfer registers as in flight

## The problem

An enforcer may report a version as drained only when no transfer that the version forbids can still
take effect. So a transfer must be visible to the drain before it reads the policy. That puts a write to
shared memory in front of a check that otherwise only reads.

## Not every transfer needs it

A call to a service and a record on a topic are checked again by the receiver's enforcer, so their point
of delivery is there. Only plain exits and writes to tables with purposes have an effect that nobody
checks later. `Gate.send` therefore registers nothing, and `Gate.begin` does.

## Options

`InFlightBenchmark`, one enforcer shared by all threads, ns a send, on a busy 32-core machine (load
about 6). A send with no registration took 71 to 74 ns at 1 and at 8 threads, with no allocation.

| Design | 1 thread | 8 threads | Allocated |
| --- | --- | --- | --- |
| A concurrent set of transfers, with a size limit (commit 39bc052) | 163 | 2,874 | 88 B |
| A table of reusable slots, one compare-and-set to enter and one to leave (commit dd57b23) | 92 | 203 | 0 or 48 B |
| The same, padded on both sides | 175, with an error of 644: the load rose to 15 | 96 and 97 | 0 or 48 B |

The set's `size()` sums counter cells that every thread writes, which is the likely reason that it
collapses under threads; it was not profiled. The 48 bytes are the `Transfer` handle, which escape
analysis removed in some runs and not in others. Handing out the slot itself would allocate nothing, but then a second `close()`
could release somebody else's transfer, and with it a fence. The ticket in the handle prevents that.

A counter of transfers for each version was considered and not built. It cannot tell which transfers a
change forbids, so one long allowed query would hold up every tightening.

In three later runs the handle was always allocated, and the send took 88 to 95 ns, of which the lease clock is 50 to 60.

## A handle that begins again

Escape analysis is no way to promise no allocation, and the adapters keep the handle in a field anyway. So the owner of a handle can now begin
the next transfer with it (9634382). A stale `close()` is then the owner's to avoid, which is why `begin` still gives a new one.

Three runs each, with 1, 8 and 16 threads side by side on an otherwise idle machine and the parallel collector, in ns:

| Design | 1 thread | 8 threads | 16 threads | Allocated |
| --- | --- | --- | --- | --- |
| As released | 112, 93, 88 | 233, 149, 391 | 105, 249, 123 | 0 or 48 B |
| A new handle | 96, 97, 102 | 101, 124, 114 | 115, 115, 109 | 56 B |
| The same handle again | 87, 86, 87 | 119, 105, 113 | 111, 113, 108 | 0 |

The allocation is worth 10 ns at most, so the adapters, which hand their handles between threads, take new ones. The finding was that the released
table did not always scale. Two causes were removed together, so their shares are unknown. Storing the label in a slot marks the collector's card
table, and one cache line of that covers 32 KB of heap, whatever the padding: a slot now skips the store if the label is the same object. And threads
chose slots by identity hash, which can collide, where consecutive ids do not.

## What went wrong

**The first drain starved.** It polled until the set held nothing forbidden. But a transfer is in the set
before it is checked, so three threads retrying a blocked send kept it occupied nearly always. A test of
100 tightenings passed, and took 145 s. A drain now notes the occupants once, and waits for only those:
anyone later has read the new policy. The same test takes about 1 s.

**Padding after the fields was not enough.** The first slots had six spare longs after their state, and
still doubled in cost at 8 threads. The state shared a line with the object before it, and the JVM puts
references after longs, so the label and target shared one with the object after it.
