# One label for a process

**The problem.** Two things need a label that no request can shed. A service that cannot have barriers, or wants none, must not leak through its heap. And when a source gains a category,
a running process holds data that lacks it ([K25](bugs/K25.md)).

**The design.** `ProcessLabel` keeps a floor, which each zone takes in whenever its label is read. That costs a volatile read and a comparison. With `one_label` the floor has all that any zone has had.
It rises before the data is visible, so a request that sees the data through the heap sees the floor too. It belongs to the process, and outlives both its enforcer and the policy's key.

| Option | Why not |
| --- | --- |
| Give zones the floor only when they open | A request that is open already can read what a later one stores |
| Join it in each check | Adapters put the zone's label on the wire themselves, and each would need the same line |
| Let no declassifier lower it | Such a service could use none, though owners approved one for it. A lowered zone now skips the parts of the floor that its declassifier was given. |

## Which processes a grown source concerns

Labels name no sources, so an enforcer cannot tell. If the source was public, every process could hold its data, and labelling them all would stop ads until the whole fleet had restarted.
The roots already follow the recorded flows to find stores. So the commit writes the services that they reach into the new version, and the fence covers that like any rule.
The entries stay for good, as a frozen process may wake at any time.

The first design judged by when processes started and stopped, on their own clocks, and had each report its end from a shutdown hook. An entry costs a dead process nothing, so all of that is gone.
One case remains: a process that starts under the new version can be fed by one that has yet to hear of it. The look after the fence finds any such process in a service that the data reaches, and
the same text must be applied again. Having the roots make that version by themselves was not taken, since it can repeat without end while a fleet is being deployed.

The stand-in's changes tighten, loosen or are invalid. None adds to a source, so none labels a process.
