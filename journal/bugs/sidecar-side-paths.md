# Paths around a sidecar

**Found by** an independent reviewer (a model), in the manual, and by the sidecar's author.

## What a group's members tell each other

**How it showed.** A program that had read a faith put it in its assignor's data. An ads program in the same group got it, and another instance sent it on as public.

**Cause.** JoinGroup and SyncGroup were passed on unread.

**Fix.** A message with more than topics and partitions has its sender's label after it. The receiver's sidecar checks that like an offset's metadata. One that may not pass is audited, and keeps only its topics and partitions.

| Option | Why not |
| --- | --- |
| A prefix for each service's groups | It loses their offsets, and two runs of a stateless service still have different labels. |
| Wrap the whole message | Brokers and members with no sidecar parse it. They ignore what follows it. |
| Label every message | Each rebalance would give a stateless program's requests the whole program's label. |

The first version also labelled the data of Kafka's own assignors. A tester showed that after one member's withdrawal, Streams lost its own subscription and shut down.
Those assignors make their data of partitions, offsets and settings, so it now passes as topics do. They are known by their protocols' names.

**Cost.** An assignor of your own loses its data while its program may send nothing. Names of topics and clients have no label, nor has data under a stock assignor's name, and an assignor of your own in a Java service sees all data unchecked.

**Test.** `GroupMessagesTest`.

## What a program got under another command

**How it showed.** After a sidecar with `--uid`, one with `--pid` let the same program send a faith to ads. So did one for its parent or its child.

**Cause.** The roots kept a run's label under the one name that its option gave it, and none for `pmesh run --sidecar`.

**Fix.** A sidecar joins the labels under every name that its processes can have had: each one's own, its ancestors', and its user's. `pmesh run --sidecar` marks its program's environment, and a later sidecar refuses such a process unless the roots have its label.

**Cost.** Up to 256 reads of the roots at a start. A new process of a user who had `--uid` starts with that run's label.
Still unseen are the orphan of a process that `--pid` named, a program that has overwritten its environment or is in another container, and one that had another service's sidecar by `--pid` or `--uid`.

**Tests.** `LastingLabelsTest.aProgramKeepsItsLabelUnderASidecarThatNamesItOtherwise`, and the test after it.

## Other sockets, files and logs: open

Both ways that Linux gives a parent with no privileges were tried on a Python process:

| Its way out | Landlock, with only the sidecar's port | A network namespace of its own |
| --- | --- | --- |
| The sidecar | Passes | Fails, unless each port is relayed |
| Another TCP port | Fails | Fails |
| The sidecar's port number at another address | **Passes** | Fails |
| UDP | **Passes** | Fails |
| A Unix socket, or a file | **Passes** | **Passes** |
| A port of its own, as Spark's and PySpark's helpers have | **Fails** | Fails until loopback is brought up |

Neither was built. Landlock's rules for TCP know ports and no addresses, so it leaks and still breaks Spark. A namespace with relays would close the network for `pmesh run`, but not for `pmesh sidecar`, which is not its program's parent.
Landlock could also forbid files, but standard output is open before the program starts, and programs that follow the manual write models and scratch files. Nothing outside the process can tell which label such a write has.

**Test.** `LastingLabelsTest.aProgramSendsAFaithThroughASocketOfItsOwn` is expected to fail.

The refusal of a program that `pmesh run --sidecar` had started first broke `examples/sidecar/check`. Its `--pid` is a script that also runs other programs, each under its own sidecar.
A process is now passed over while the sidecar that started it runs among the same processes. It can then reach both sidecars, which is one more side path.
