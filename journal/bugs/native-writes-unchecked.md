# native-writes-unchecked

**Found by** a model that read the code. A labelled request made a folder in an unlisted place through JNA.

**Cause.** The guard sees only the JDK's calls.

**Fix.** Native code is a sink, `native:NAME`, that remembers what it is sent, as a command does. A native method can have no advice, so woven callers check it. JNA's functions and foreign handles have advice.
To check at the library's loading, against all that the process will hold, would have blocked every mixed service that has one.

**Cost.** A library with native code needs an entry before labelled requests can use it, and each such call is a check.

**Handles.** `Lookup` now puts the check before each handle to a woven class's native method. That and the check of foreign handles are woven with the heap's barriers, so under `-javaagent` they cover handles that are older than the enforcer.
Such a handle is no longer direct, so `LambdaMetafactory` and `revealDirect` turn it down.

**Still open.** Listed frameworks' native code is trusted as their Java is. A late attach cannot reach a handle that exists already, or add the wrapper for a native method that overrides another. Both belong to [unseen-places](unseen-places.md).

**Test.** `NativeCodeTest`.
