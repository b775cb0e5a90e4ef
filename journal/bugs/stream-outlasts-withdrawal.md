# stream-outlasts-withdrawal

**Found by** an independent tester (a model).

**How it showed.** `QueryClient.stream` handed ads a row that it had fetched before her withdrawal.

**Cause.** Only the engine knew whose each row was.

**Fix.** A first fix sent one label for all rows so far, so anybody's choice blocked an export of over eight. Now the engine sends each row's members with each portion, and the client leaves out the rows of those who have withdrawn since.

**Cost.** About 45 bytes a row, for readers that need consent.

**Test.** `WithdrawalsTest.aStreamLeavesOutFetchedRowsAndOutlastsThoseWhomItHasSent`.
