# The order of a member's choices

**Problem.** A choice was stamped with the edition that the roots had when the client got through to them. A delay of 2 s let a grant undo a later withdrawal, in 2 runs of 2.

A late stamp is right for a withdrawal, since it only makes that stronger. A grant needs one from before its call, yet no older than any withdrawal that was acknowledged by then.

| Option | Outcome |
| --- | --- |
| Refuse a grant whose stamp came late | Any limit leaves a window |
| An id for each standing withdrawal, which a grant names | Exact, but 16 bytes for each in every snapshot: about 100 MB if a tenth of 60 million withdraw |
| The edition that the enforcer holds | Exact while it has a lease, and free. Chosen for services |
| The newest edition that is older than the call | Needs only monotonic clocks, and errs by one answer's latency, towards refusing. Chosen for commands |

The leader gives the ages, since a follower may apply an edition after its acknowledgement. A command counts from its JVM's start.

The roots remember the last 60,000 grants and, apart from them, the last 60,000 refusals. With one list, an import's own grants would push out the withdrawals that must stop it.
A grant whose stamp is older than a forgotten refusal still counts, unless its member stands withdrawn.

A service's overtaken grant is acknowledged, as if it had come first. An error would invite a retry, which is a new call and would win.

`choices.pml` holds in 2,836 states, and fails if the stamp is late or refreshed.
