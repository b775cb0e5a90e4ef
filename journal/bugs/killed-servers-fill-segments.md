# killed-servers-fill-segments

**Found by** a full run of the checks, in which 971 tests failed on code that had passed an hour before.

**How it showed.** From the middle of the run on, each `initdb` and `postgres` failed with "could not create shared memory segment: No space left on device".

**Cause.** PostgreSQL makes one System V segment of 56 bytes, by which a new server sees that an old one's children still live. A server that is killed leaves it behind, and only the next server on that folder removes it.
Tests kill servers and then delete their folders, some 200 times in a full run. After 11 hours of tests the machine had 4,096 such segments, which is Linux's limit. All were of 56 bytes, and none was attached.
A fresh clone did not show it, since the leak is in the kernel and adds up over runs.

**Fix.** The runner gives each job its own IPC namespace, so its segments end with it, and those of the machine do not count against it. That takes root, as a job's own network does.

**Not chosen.** The keeper could start each server in such a namespace. A new server would then miss the old one's surviving children, and two could write to one folder.

**Left.** With no root, the tests still leave segments. A keeper that rebuilds a killed server's folder leaves one too, so a machine has room for about 4,000 of those between boots.

**Cost.** One more `exec` for each job.

**Test.** `MachineTest`, which failed without the fix.
