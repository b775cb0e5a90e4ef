# The check of Trino's plug-in

An independent tester (a model) used the plug-in as analysts would, on a coordinator and two workers with a local lake. It then recorded clients while the policy tightened and nodes failed.

## What the statements found

About 250 statements, chosen after reading the code, found these in 24f99709. Each was run again after its fix, with an allowed flow beside it.

| Kind | Bug |
| --- | --- |
| Delivery after a fence, and a weaker label | [A database's view hid its sources](bugs/trino-view-outlived-the-fence.md) |
| Loss | [An erasure deleted a row that was nobody's](bugs/lake-erasure-deleted-others-rows.md) |
| Leak | [A forbidden column chose whether a write failed](bugs/lake-case-chooses-a-failure.md) |
| Leak under consent | [A subquery tied two members' rows](bugs/lake-inner-scope-ties-outer-scans.md) |
| Incomplete erasure | [Manifests, folders, a crash's files, and new rows](bugs/lake-erasure-left-her-values.md) |
| Side door | [A worker's metrics](bugs/trino-worker-showed-row-counts.md) |

These remain, and the manual states them:

- A copy does not follow a source that is given only under a name which the original got later.
- A source for a field inside a column labels nothing. `policy apply` rejects it unless it is marked `absent`.
- A table for ads takes a withdrawn member's row from `VALUES` or by a renaming. Ads' reads leave it out.

These held: some 45 ways to name a forbidden column, most of them inside a `DELETE`; metadata tables, statistics and `WITH SESSION`; rows' own labels through copies and `MERGE`; the client port's other paths;
a revocation, on an open connection too; and labels after the roots were restored from a backup that was older than the tables. Turning `no_agent` on needed the owner, whether by the name `trino`, a pattern or a rollback.

## The recorded check

Five HTTP clients paged through faiths or names, some with pauses and repeated pages, and one used the JDBC driver. Two writers made inserts and chains of copies, by `CREATE TABLE AS`, `INSERT`, `MERGE`, compaction and renaming, which a forbidden client probed meanwhile.
The policy closed a client, a table or `no_agent`, and opened it again. Members withdrew. Coordinators were frozen for 2 to 9 s, workers for 5 s, and both were killed. Leases were 4 s, with no reserve.

The judge looks for a forbidden value in any reply that ended after its fence was acknowledged, also one that broke off, and for a commit after a fence.
At the end it looks for a column with faiths that the forbidden client can read, a confirmed write that is missing, and a blocked one that is stored. It also counts blocks of a client that was always allowed.

| Build | Seconds | Replies | With faiths | Fences (during a fault) | Withdrawals | Kills, freezes | Tables | Faults found | With fences dated 3 s early |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 24f99709 | 200 | 14,697 | 1,248 | 12 (7) | 27 | 3, 6 | 96 | 0 | 126 |
| With the fixes, on five busy cores | 130 | 2,718 | 193 | 4 (4) | 10 | 2, 3 | 10 | 0 | 2 |
| With the fixes | 110 | 9,943 | 1,013 | 8 (5) | 17 | 1, 4 | 81 | 0 | 143 |

The last column shows that the judge can fail, and that the second run had little power. A further run was stopped at its start, since its policy was not the one in force.
The longest `policy apply` took 6 s, and 17 s on the busy cores.

The first run passed on a build that did deliver after a fence, since its workload has no view and no source that gains a category. Only a statement aimed at that found it.

Not checked: S3, several machines, a reserve, faults of the roots during a run, and an erasure during one.
