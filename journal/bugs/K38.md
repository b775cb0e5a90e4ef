# K38, and the contradictions C1 to C14

**Found by** the project's own list, and by an independent tester (a model) who listed the promises. Each was a pair of pages that said different things.

| | What was wrong | Settled by |
| --- | --- | --- |
| C2, C3, C9, C10, C11, K38 | One page was stale: future stubs, the timer during a plain call, what code in no zone may do, the count of flows, materialized views | Rewriting it |
| C4 | Formats kept their version although an earlier release cannot read them | The rule is that later releases read earlier data. formats.md now says what needs no new version |
| C5 | A truncation discarded labels | The code: it no longer does. A dropped table's labels go with its rows |
| C6 | Which reads an unwitnessed crash refuses | postgres.md was right: those that rely on a row's own label |
| C7, C13, C14 | Public data to unlisted exits, callers without a certificate, and bytes against characters | The sweeping sentence now names its exceptions |
| C8 | "No unchecked mode" | `Enforcer.start` is for tests. Other roles' grants are the bug K53 |
| C12 | The promise check asks for every text, and only 16 MB are kept | Its runs stay within that |
| C1 | Not every withheld log event is durable first | That was the bug [K60](K60.md) |
