# What losing a root costs requests

**Problem.** Killing the roots' leader at peak failed up to 135 requests, though leases and the audit need no leader. `KillBenchmark` showed
nothing, since it timed only those two. But the first write of a label to a table commits to the registry, and a database's lease is a
read of it. So I added 20 commits a second to the benchmark, and a switch to freeze in place of killing. The stand-in's requests fail after 2 s.

| Slowest commit after a fault, ms | Before | After |
| --- | --- | --- |
| The leader killed | 1,049 to 1,710 (3 kills); 791 to 1,598 on a slower host (6) | 267 to 332 on the same host (4); 174 to 286 on another (7), and once 911 |
| A follower killed | 117 to 181 | 74 to 175 |
| A follower frozen for 7 s | 4,107 to 4,138 | 310 to 317 |
| The leader frozen for 7 s | 4,095 to 4,166 | 747 to 1,145 |

The machines had 8 cores. The frozen rows compare a slow host with a quiet one, but 4 s is a timeout. On a host with a third of its time stolen, where
an audit record's usual p99 was 60 ms, the new code took up to 0.4 s for a follower and 2.3 to 3.4 s at worst for the leader, which would still fail requests.

With the services of `faults.json` at 400 requests a second on 8 cores, six kills and six freezes of 7 s failed none of 71,851 requests. The last release was
overloaded at that rate before any fault, so there is nothing to set beside it. A tenth of the fleet was not run.

## A dead leader

Raft waits 0.5 to 1 s for a leader that the kernel has already reported dead.

| Option | |
| --- | --- |
| Shorter timeouts | A collection or a busy host would depose a sound leader. Not built. |
| Every follower stands when its connection breaks | They split the vote. Not built. |
| The first by name stands, after a probe has failed too | Kept |

It sends itself the message with which a leader hands over, so Ratis skips the pre-vote that the others would refuse. An election is safe at any
time. A root stands once for each broken connection, so a link that stays down cannot make the leadership flap. If its log is the shorter it loses, and the
ordinary timeout follows. That may be the one kill of 911 ms; I did not look.

## A frozen node

This was the larger cost, and I had not suspected it: *any* frozen control node held the writes of the enforcers that use it for the full 4 s timeout.
A shorter timeout would give up on a sound node that is waiting for an election, and move to the frozen one. So after 300 ms the call is
made at a second node too, and the first answer counts. Raises are joins and swaps carry an id, so twice is harmless. A root that has
passed a commit to a frozen leader now gives up on it as soon as there is another.

## A root that is not admitted

Once a restarted root took 15 s: its snapshot failed to install, and then the leader said that a reconfiguration was in progress. It did not recur in
some 50 restarts, so the first failure's cause is unknown. Ratis's source shows why it lasted. The leader stages one newcomer at a time, gives up on it only after
8 s of silence, and retries a snapshot for ever at one that answers. Now installs run one at a time, a newcomer whose install throws starts over as another
incarnation, and the leader's patience is 1.5 s.

That was not the whole cause. A promise check (seed 401) killed a root as it asked to be admitted, and the leader sent snapshots to it for the remaining
21 s of its log, with 89,439 warnings, while it refused the successor. I had set the timeout without reading when Ratis applies it: `checkStaging` runs when
the newcomer acknowledges entries, or when the leader's event queue has been empty for a second. Every commit is an event, so **a leader that commits once a
second never times a newcomer out**. The guess that a failed first snapshot was special was wrong, as the same holds at any step before the vote. With
a commit every 20 ms or so, four new cases in `ReplicaTest` (dead or frozen; then its successor or another root) were all still refused after 15 s.

| Option | |
| --- | --- |
| The leader steps down, or holds commits for a second | Every caller would pay for one lost newcomer. Not built. |
| Queue Ratis's check on a timer | Ratis starts a newcomer's silence at 1 s, so a sound one would have 0.5 s for its first snapshot, on every try. Not built, and a test with a 1 s install guards against it. |
| Queue it when a call to the newcomer fails, or its successor asks | Kept, in `Newcomers` |

Ratis hands its `LeaderState` to the transport's factory, and for a peer that is being staged `onFollowerSuccessAppendEntries` only queues the check. The check
reads the peer's real answers and match index, so a root still catches up before it votes. That is a reading of Ratis 3.3.0, and those tests fail if an upgrade
stops the check. A newcomer lost after staging blocks nothing, since the others are a majority of both configurations. A failed snapshot is now retried after 100 ms.

An ordinary return takes 2.5 to 3.8 s from the start of the process, against 2.9 to 4.5 s before and a goal of 3. It is the JVM starting. With shallower inlining, six returns
took 2.5 to 2.8 s at a load of 4, and six without it 2.5 to 3.5 s at a load of 8, on the same machine. Control nodes now start with those options.

The run of `faults.json` that had no lease after a restore ([stand-in.md](stand-in.md)) is still unexplained. It lasted through a later restart of all roots, as a suspension
does, and that fits two bad disks. A promise check on a saturated machine has since shown that very thing in its logs. A killed root took 16 s to start, so it was still
out when a second got an old disk and, ten seconds later, the third an empty one. The roots were right to suspend. Both rigs space such faults by the clock alone. Roots did not log a suspension, and now do.

## All nodes at once

With 2,000 enforcers on 32 cores, all had leases 4.9 to 6.3 s after the nodes' start, and 4.7 to 6.5 s before these changes (three runs each, in turn). The goal of 4 s is **missed**.
The first lease takes 3.4 to 4.8 s of that, while six JVMs start and use 70 to 80 CPU seconds. Nothing here aimed at it but the inlining, which gained nothing that shows.

## At rest

`IdleBenchmark` has three nodes and 30 enforcers in ten young JVMs. Old and new ran side by side on two machines, in cores:

| | Before | After |
| --- | --- | --- |
| Control nodes | 0.22, 0.25 | 0.20, 0.23 |
| Their compilers | 0.16, 0.21 | 0.09, 0.11 |
| Their switches a second | 940 | 630 |
| Enforcers, without compilers and the benchmark's own thread | 0.14, 0.17 | 0.14, 0.17 |

A grantor now ticks 10 times a second in place of 50, and repair asks one peer at a time. Switches fell by a third and the CPU by a tenth, so my guess that timers
were the cost was wrong. It is the renewals, about 2 ms each at an enforcer in code that is still being compiled. Moving counts onto renewals would save one message
in ten. Renewing the second line less often would save three in eight, but a frozen warden would then leave 1.8 s of lease in place of 3. Neither was built.
