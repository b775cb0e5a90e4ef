# deep-condition-ends-session

**Found by** an independent tester (a model).

**How it showed.** 60 nested parentheses of 900 `AND`s each overflowed the stack, and the engine dropped the session.

**Cause.** `Conditions.count` recursed over the `AND`s.

**Fix.** It counts with a stack.

**Cost.** None.

**Test.** `RareInputTest.deepConditionIsAnsweredOrRefusedAsTooComplex`.
