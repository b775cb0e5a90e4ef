# file-without-attributes

**Found by** a model that read the code. A label ended with the process on a file system with no extended attributes, and a `.jar`, `.war` or `.class` was always read as public.

**Cause.** The first fell back on memory. The second was exempt by its name, as advice that loads a class must not run inside a class loader's read.

**Fix.** Data is refused for a named, regular file that takes no attributes. A read of a file with such an ending asks for its stamp, which loads no class, and goes on to the usual advice only if that has a label.

**Cost.** One system call for each read of a jar. Uploads cannot be spooled to NFS 3 or an old tmpfs.

**Another program's file** with such an ending stayed public at first, as its place's label would have raised every request that loads a plugin's class.
Now it is public only once a class loader has read it, which one look at the stack tells for each open file. Jars that are open as the enforcer starts count too: an independent tester (a model) found a public request blocked by a resource in one that only a manifest named (manifest-jar-blocks-public). Code that scans a plugin's `.class` files in a listed place gains that place's label.

**Still open.** A log is written even if its file takes no attributes, as when root owns the service's standard output. Another process reads it as public, unless its place is listed. To refuse it would silence each such service's labelled lines,
and a file that takes no attributes has nowhere else to keep a label that follows its renames.

**Test.** `StampsTest`. `files.OpenBugsTest` has the log as an expected failure.
