# constant-command-drops-label

**Found by** an independent tester (a model).

**How it showed.** A thread left a zone with religion, ran `sort` on its export or `echo` with a literal faith, and gave the output to ads in a public zone. So could another worker that had once served such a request.

**Cause.** The attempt at [child-read-turns-past-into-label](child-read-turns-past-into-label.md) took literal words to show that the output is free of the past, and took an equal label in the reader's past for the same data.

**Fix.** That exemption is undone. A child has its starter's past as a label again.

**Cost.** The needless block is open again.

**Tests.** In `AfterTheScopeTest`: `theOutputOfAConstantCommandThatRepeatsThePast` and `aReaderThatLacksTheStartersPastGainsIt`.
