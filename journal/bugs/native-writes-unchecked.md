# native-writes-unchecked

**Found by** a model that read the code. A labelled request made a folder in an unlisted place through JNA.

**Cause.** The guard sees only the JDK's calls.

**Fix.** Native code is a sink, `native:NAME`, that remembers what it is sent, as a command does. A native method can have no advice, so woven callers check it. JNA's functions and foreign handles have advice.
To check at the library's loading, against all that the process will hold, would have blocked every mixed service that has one.

**Cost.** A library with native code needs an entry before labelled requests can use it, and each such call is a check.

**Still open.** Listed frameworks' native code is trusted as their Java is. A native method that is called by a method handle, and a foreign handle made before the agent starts, are not checked.

**Test.** `NativeCodeTest`.
