# preview-green-for-no-traffic

**Found by** an independent tester (a model).

**How it showed.** Sixteen minutes after some traffic, the console's preview of a rule that forbids it was a green "would block 0 more". `policy diff` named 25 transfers.

**Cause.** The console replayed a fixed 15 minutes, and the command an hour.

**Fix.** Both take an hour unless told otherwise, the page has a field for it, and a preview with no traffic says that it shows nothing.

**Test.** `ManyNamesTest`.
