# A new sidecar took its running program for empty

**Found by** an independent tester (a model).

**How it showed.** A stateless job read a faith, and its sidecar was killed and started again. What the job sent next was public, and ads read it.

**Cause.** The label of a run lived only in the sidecar's memory.

**Fix.** Before the first delivery of a category, the sidecar stores it at the roots under a name of the program's run (`Past`). The next sidecar begins with that, as the data of unknown members. A token from before stands for the whole program.

| Also considered | Why not |
| --- | --- |
| A program older than its sidecar has all that its service may hold | With `--pid` every program is older, also at the first start. A tightening would lower that bound, too. |
| A file beside the sidecar | A container that restarts loses its files, and a missing file looks like a first start. |
| One key at the roots for each run | Nobody says when a pod has gone. At about 200 bytes each, 1,800 starts a day would fill the registry in four months. |

So a service has 256 lists of 64 entries, newest first, and a sidecar looks every 30 s that its entry is in the front half.

**Cost.** A stateless program under `pmesh sidecar` needs the roots at its start and for each new category. An entry is lost if, while its sidecar is down, some 8,000 later programs of the service start, or the roots are restored to before it. With `--uid` in a pod, the label lasts until the pod is replaced.

**Test.** `LastingLabelsTest.aProgramKeepsItsLabelUnderItsNextSidecar`.
