# native-through-interface

**Found by** an independent tester (a model). Unlisted native code wrote a faith to a file when it was called through an interface or an abstract class.

**Cause.** Callers check a native method, and these could not tell that it was one.

**Fix.** A native method that may override another is renamed as its class is defined, and a wrapper checks the call. The JVM links it by a prefix, which is the one that JNA strips too. Reflection checks for itself.
To wrap all native methods would not replace the callers' check, since a class that is loaded already can gain no method.

**Cost.** Such a class shows one more private method. **Test.** `NativeCodeTest`.
