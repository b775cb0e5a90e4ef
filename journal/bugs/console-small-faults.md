# Small faults of the console

An independent tester (a model) found these in a browser. Each has a page:
[console-none-behind](console-none-behind.md), [console-stale-views](console-stale-views.md), [console-blank-report](console-blank-report.md),
[console-text-id-not-found](console-text-id-not-found.md), [console-wrong-advice](console-wrong-advice.md) and [console-input-slips](console-input-slips.md).
