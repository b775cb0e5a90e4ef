# Coming back from a total outage

**Problem.** Traffic resumed 2.8 to 3.5 s after the control processes started, against a goal of 2 s, and with 2,000 enforcers
it took 35 s or never finished. I wrote `RestartBenchmark`, and its first run with 2,000 took 40 s. It also printed the cause:
*while the control plane was down*, the waiting enforcers used 11.3 of the 12 cores. The nodes were starting on what was left.

I had expected handshakes or policy downloads. Enforcers keep their policy, so nothing was downloaded.

## Waiting

A refused attempt through gRPC resolves a name, builds an HTTP/2 handler and makes several exceptions, and the JIT then
compiles all of that. Each enforcer made them on two lease lines, three audit streams and a search of the seeds.

| Option | |
| --- | --- |
| Back off for longer | The wait is then part of the 2 s. Not built. |
| TLS session resumption | A restarted node has lost its tickets. Not built. |
| Knock with a bare TCP connection, once for a whole process | Built, as `ClosedPorts` |

The first version knocked only after a failed attempt, and let a real one through every 5 s. Its profile still had gRPC's
own back-off timer in it: a channel that is told to go idle keeps its old subchannel dialling for five more seconds. So it now
knocks as soon as a connection is lost. The benchmark has 200 enforcers in a process, which share the knocks; a real fleet shares none.

An enforcer also gets one line before it dials the second, since one is enough for a lease. And it no longer asks the
seeds in a loop, each time with a new handshake, while they answer that they are still waiting for the roots.

## Starting

The profile of a start is flat: 8,000 classes, of which logging, the command line, TLS, Jetty and Ratis each take 4 to 7% of
the CPU. Compilers take a third, or half with the optimizing one. A class archive took one node from 3.0 to 1.8 CPU seconds.

Java 17 writes such an archive by itself only at an orderly exit. A dump from inside the running node would pause it, and one made
at build time fits only one JVM. So the node lists the classes that it loads, and has a second JVM write the archive.
That went wrong three times:

- I named the archive in a file of options, to spare a first start the loss of the JDK's own archive. A node whose folder was
  wiped then never started again. The promise check found it within minutes (48eeab2, fixed in 94c37d6).
- On a machine of 128 GB the launcher's heap turns compressed pointers off, and the JVM silently ignored the archive.
- The JVM reads the archive's path as a list, and exits if it has two colons. A second reader found that.

Three waits were our own. A warden read its newest audit segment through before it listened. A root without a leader
blocked its own next step for 3 s at a time on the check for rolled-back disks, which cost 6 s in one run of the promise check.
And a pending commit kept retrying at a closed replica. None of the three has a test, since each only costs time.

[Scale](scale-runs.md#the-control-plane) has the results: under half the time at both sizes. Mass starts gained nothing.

## Does a kill cost anything?

The one kill of 19 that doubled the p99 was 2 s into a run, and the calls measured there wait for no control node. So
`KillBenchmark` takes the worst case, in which every request waits for an audit record. A kill does cost those something: three to
five requests wait 12 to 25 ms, when the dead node's connections close. No safepoint falls there, and the JVMs load some dozens
of classes, so I take it to be failure paths that run for the first time. I found nothing to remove, and changed nothing for it.

On the main job at its peak I expected kills to vanish in Kafka's waits. They did not: [18 kills](scale-runs.md#the-control-plane) cost 5,772 requests. The first
kill's two seconds lost 2,499. The other losses came 3 to 9 s after a kill and none in a kill's own second, which suggests that the restarting JVM took the
services' cores. That is a guess: there was one run, with no profile and no run without kills beside it. Control nodes on cores of their own would tell.
