# Restored roots forget what a running program has got

**Found by** the author of that fix (a model).

**How it showed.** A stateless program had a faith. While its sidecar was down the roots were restored, and the next sidecar let it call ads. Some 8,000 later programs of its service would push its entry out too.

**Cause.** [The run's label](sidecar-restart-forgets-label.md) is at the roots, and a missing entry looks like a new program.

**Fix, for a restore.** A resume notes all that each stateless service admits. A sidecar that finds its program already running adds that to the run's label, until the service is `emptied`.
That is what a restore does to every other peer.

**Fix, for later programs.** Those that fall off a list share one entry with the join of their labels, and each keeps four bytes of its id. A new program is so told from an old one with no clock.

| Also considered | Why not |
| --- | --- |
| Give each program with no entry the shared one | After 16,000 programs, every new one would start with all that its service has had. |
| Go by the program's age | A pod's sidecar cannot see it, and clocks step. |

**Cost.** A list grows to 19 KB at most. After about a million programs of one service the lists are full, and each new program then starts with the shared label until the service is `emptied`.

**Tests.** `LastingLabelsTest.aProgramKeepsItsLabelThroughARestoreBetweenTwoSidecars` and `PastTest`.
