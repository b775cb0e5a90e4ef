# file-without-attributes

**Found by** a model that read the code. A label ended with the process on a file system with no extended attributes, and a `.jar`, `.war` or `.class` was always read as public.

**Cause.** The first fell back on memory. The second was exempt by its name, as advice that loads a class must not run inside a class loader's read.

**Fix.** Data is refused for a named, regular file that takes no attributes. A read of a file with such an ending asks for its stamp, which loads no class, and goes on to the usual advice only if that has a label.

**Cost.** One system call for each read of a jar. Uploads cannot be spooled to NFS 3 or an old tmpfs.

**Another program's file** with such an ending stayed public at first, as its place's label would have raised every request that loads a plugin's class.
Now it is public only once a class loader has read it, which one look at the stack tells for each open file. Jars that are open as the enforcer starts count too: an independent tester (a model) found a public request blocked by a resource in one that only a manifest named (manifest-jar-blocks-public). Code that scans a plugin's `.class` files in a listed place gains that place's label.

**Logs** were at first written even if their file took no attributes, as when root owns the service's standard output. Another process read them as public.

| Option | Verdict |
| --- | --- |
| Every file with no stamp is unknown | Settings, secrets and templates would label every request |
| So is every file on a system with no attributes | Containers get their secrets on tmpfs. It also misses a file that root owns |
| So is every file that is named as a log | Write-ahead logs and other programs' output, on ordinary disks, would be labelled too |
| Withhold each labelled line from such a file | It silences every service whose output root has opened |
| **One test that writers and readers share** | Chosen |

A file is taken for a log if it is under `/var/log`, or is named as one on a system with no attributes. With no stamp, it has the label of all that any service's log may hold. A labelled line goes without a stamp only to such a file or a listed one, and is otherwise a notice that names the cure.
So no other file has a service's data without a stamp, and reading it as public is right.

**Test.** `StampsTest` and `UnstampedLogsTest`. It was also run once, with two processes on ramfs.
