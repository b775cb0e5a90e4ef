# shadow-added-twice

**How it showed.** A flight recording failed to start with a `ClassFormatError` once the application had loaded an event class with a field. Found by an independent tester (a model).

**Cause.** The JVM keeps such a class's woven form as its original, so a retransformation added a second shadow.

**Fix.** A class file that has a shadow is left alone. The test is in `ShadowsTest`.
