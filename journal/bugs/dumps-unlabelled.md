# dumps-unlabelled

**Found by** two independent testers (models). A caller who was denied a telephone number got it from Actuator's heap dump. A flight recording with the default settings held a faith, and reached ads as public.

**Cause.** The JVM writes these files itself, so no exit saw them.

**Fix.** A dump that Java code makes is a write of all that the process has held: it needs a place that is listed for that, and is stamped (`Dumps`). That covers `jcmd JFR.dump` too.
`jcmd GC.heap_dump`, a dump on running out of memory and the recorder's own chunks pass no Java code. A reader tells those by their first bytes, and gains the label of anything (`Undeclared`). For this JVM's own chunks that is all that it has held, which labels streams of events.

**Not chosen.** To withhold labelled events would keep recordings public. But the JVM's own events quote exceptions, paths and threads' names, and no advice runs for them.

**Cost.** Three system calls at the first read of each open file. To read a file of 2 KB went from 23 to 33 µs of CPU, and one of 8 MB stayed within 6%. A service that has held data no longer dumps its recording at exit, once its enforcer has closed.

**Left.** Nothing can stop the JVM's own writes, so a program with no enforcer can read them. A copy or a move tells a dump by its name, since to open the file would release the process's locks. The copy's readers still tell it by its bytes.

**A false alarm.** A `RecordingStream`'s event seemed to reach a queue's reader with no label. The probe lay in one of the mesh's own packages, so its queue was taken for plumbing. In another package it passes unchanged: the stream's thread gains the label from the chunk that it reads. That case is now a test.

**Test.** `DumpsTest`.
