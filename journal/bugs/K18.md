# K18: what was read back from a file had no label

It was a limit in the manual.

**Fix.** `Contents` keeps the label of what the process has written to each file, by its canonical path. Reads, maps and the kernel's copies gain it. A move, copy or link is checked under it.

**Not taken.** The file's inode as the key: the next file gets a deleted one's number, and would get its label. The label of all that the sink may have: a public upload in a listed folder would be blocked.
Logs are left out, as their rollover reads them and writes an archive. So are archives of classes: advice there could load a class, and move the position of the loader's own read.

**Cost.** Once any file has a label, each read of a file is a look-up, and each first use resolves its path. A file that is emptied keeps its label.
Tests that read a secret file and then went on as public code now read it in a task of its own.

**Open.** A file that another process wrote, or this one before a restart. That needs a label stored with the file, which is a new format, and a child process would not write it. It was not tried.
Which literal is logged is a choice that the agent cannot see; the only cure is to log nothing from a zone with a label.

**Test.** `ReadBackTest`. The open part is `OpenBugsTest.whatAnotherProcessWroteToAFile`.
