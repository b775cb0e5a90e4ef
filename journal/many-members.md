# Labels of many members

**The problem.** A label named eight members. More were [a batch](bugs/consent-in-batches.md), which anybody's next choice ended. That leaks nothing, but at 100 withdrawals a second it lasts 250 ms.
Nine cached entries of members who all consented were blocked for good, and so was every export part way.

| Option | Outcome |
| --- | --- |
| Screen again whenever a stored label joins a zone | Not built. It misses later withdrawals, and each store would need the call |
| One sorted array of names | Not built. A zone that gains 16,384 members row by row copies 1 GB, and keeps it if each row is cached under its own label |
| A trie, for a million names | Not built. About 80 bytes a name, and two fields that all requests write would be compared name by name in each request |
| **64 sorted buckets, shared between labels, for up to 16,384** | A new member copies one bucket and the index: about 2.3 KB at the limit |
| 256 names in the label's bytes | Not built. Earlier enforcers would reject calls of nine members during an upgrade, whatever their purpose, and a header grows to 2.7 KB |

These figures are computed, not measured. More names would buy little: among 60 million members and 100 withdrawals a second, one of 16,384 withdraws every 37 s.

**Checks.** A label notes under which choices all its members were last admitted, and a join keeps what both parts noted. So the names are gone through once an edition.
The label's bytes carry that newest screening, so a call of nine old cache entries passes at its receiver.

**Exports.** Exact names do not save a long export: its zone holds all whom it has sent, and nothing tells a loop that streams from one that keeps the rows. So a row's members go to the zone that reads its values.
If that is an inner zone, the outer one learns only the count, which is an aggregate past eight members, as in SQL. A first idea gave the outer zone the first eight members. Each row's zone would then have had nine, and so a batch in every call.

**What is left.** Names past eight end at a call, file or session, and a reply makes the caller's zone a batch again. That is batches-block-others.
