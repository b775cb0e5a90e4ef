# parameter-names-lost (fixed, rank 2)

**How it showed.** On JDK 17, a Spring controller that was loaded before the agent attached answered 500 to each request with a `@PathVariable` that gave no name. Our own example names all of them.

**Wrong guess.** That the application was compiled without `-parameters`. Its class file had the names.

**Cause.** JDK 17 leaves `MethodParameters` out of the class that it hands to a transformer again. A transformer that changes nothing shows it too.

**Fix.** The heap's weaver takes the names from the class's file.

**Test.** `ParameterNamesTest`, which gets `arg0` without the fix.
