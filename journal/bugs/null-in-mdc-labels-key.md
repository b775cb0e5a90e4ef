# null-in-mdc-labels-key

**Found by** an independent tester (a model).

**How it showed.** After `MDC.put("user", null)` in a request with religion, a public request replaced the value, and a copy of the map still gave it religion.

**Cause.** With no value to mark, the key is marked, and a map keeps its first key when a value is replaced.

**Fix.** Once any key has been marked, `put` first removes the entry that it replaces. To leave literal keys unmarked would lose the label of a literal that was chosen by a secret.

**Cost.** One `remove` for each `put` from then on; not measured. Log4j's `putAll` does not remove first.

**Test.** `LogContextsTest.aKeyWithNoValueHasItsLabelUntilItIsReplaced`. It failed without the fix. The finder's script passes.
