# Upgrades, and the archive, on the last code

An independent tester (a model) filled real local clusters under earlier builds, and upgraded them by the changelog's steps. The new build was ec6f335c in runs 1 to 4, and 8fd95557 after that.

## Method

A cluster had three control nodes, three brokers and three copies of a database, in a network namespace of its own. It held four policy versions, a pending approval, 25,000 imported choices, single ones under integer, padded, UUID and text ids,
two erasures, labelled rows and copies, Kafka records, keyed state, files, a saved Tomcat session, two programs behind sidecars, and a backup.
One program, compiled against 98179f1a, read 773 items with their labels before and after, as a carrier and as ads.

The load was two clients and four servers: gRPC, Kafka, JDBC, withdrawals, and two flows that must be blocked, at up to about 620 requests a second. Nothing was retried. A request *failed* if it had any outcome but the expected one.
Other work shared the machine, at loads from 10 to over 550 on 32 cores. So no wait here measures the product.

## Runs

| Run | From | How | Result |
| --- | --- | --- | --- |
| 1 | 98179f1a | Node by node, by the earlier steps | No leak, and none of 46,601 records and 118,369 rows lost. The 773 items were as after step 3, and 25,196 audit records as before. **13,726 of 534,131 requests failed, and the session was gone:** see below. |
| 2 | 82dfd128 | Node by node | Stopped during the fill, to spare the machine |
| 3, 4 | 82dfd128 | Node by node, load only | Stopped, as they could not end in their five minutes. None of run 4's 67,785 requests had failed. |
| 5 | 82dfd128 | The same | The tester's time limit ended it at step 6. **161 of 100,557 failed.** |
| 6 | 98179f1a | Stopped, by the new steps | The items, the audit, the session and both sidecars' labels were whole. |
| 7 | 82dfd128 | Node by node | **8 of 394,218 failed.** No leak, and none of 60,941 records and 68,182 rows lost. The items, the audit, the session and the sidecars' labels were whole. |
| 8 | d6bc6f4, 87e1fe6a, 135fd41f | Stopped, once each | 20 rows, 20 records and 20 keys of state had their values and labels, ads got just the public half, and the audit kept its 30 records. |

An earlier try of run 8 from d6bc6f4 had no verdict for ads, whose program got no lease in time at a load of about 500.
In runs 1, 6 and 7 the approval from before was honoured, and after `control upgrade` an old service was refused with "this build is too old for the mesh" and the format's name.

## What failed, and why

- **The changelog's step 3 stopped allowed work.** It asked for new entries under `subjects` while the old services ran. Such an entry gives all that a running service sends unknown members, so 13,303 calls to ads were blocked until step 5.
  That rule is right, but the upgrade does not need those entries. They are now step 7, which says what they cost. Run 6 took the new order, but with no load.
- **423 other requests of run 1** were refused or lost their connection while brokers and databases restarted, at loads up to 560. `status` then timed out by itself, and four times the tester went on without it.
  One old client ended with SIGKILL, probably by the timer that ends a process which freezes in a write. That load caused these is likely, and not shown: run 7 had only the last kind, from another build.
- **Run 1's session** had been idle for 43 minutes, and Tomcat ends one after 30. With a longer limit it came back in runs 6 and 7.
- **153 calls of run 5** got `UNAVAILABLE`, for up to 1.1 s. The tester stopped a service's second instance the moment that the first was back, before callers had reconnected. Run 7 waited 8 s, and had none. Step 5 now says to wait.
- **8 statements** in each of runs 5 and 7 got 08006, as the primary stopped twice under two clients with two connections in use. Step 2 now says so.
- **The tester's own slips.** In run 1 it declared `none` for keyed state that had members, so labels differed across step 3. In run 6 it waited for a line that the mesh withheld, as the thread had loaded a labelled session. 98179f1a withholds it too.
  In runs 1 and 6 it waited two minutes before step 6, because it misread `status`.

**The old backup.** After run 1, the new policy servers started from the backup of 98179f1a, and took the formats in use back from the lease servers. The resume was fenced, and then exited with 1 for earlier copies, since `subjects` had grown.
All 387 items outside SQL were as before. The tester mistyped `sql vouch`, so the database stayed refused, as it should, and its rows after that restore are unchecked.

## `status` in run 7

Only the rows that change are shown. Once the control nodes had moved, `control upgrade` exited with 1:

```
FORMAT           WRITTEN  READ UP TO
approvals        1        2 by control-0, control-1, control-2
leases           2        2 by ads, job, model, profiles, ranker, web; 3 by control-0, control-1, control-2
leases 3 is held back by ads, job, model, profiles, ranker, web.
```

Before, `leases` was written and read at 2 by all, and the old build had no row for `approvals`. After the services had moved, it said "All read leases 3", and after `control upgrade`:

```
approvals        2        2 by control-0, control-1, control-2
leases           3        3 by ads, control-0, control-1, control-2, job, model, profiles, ranker, web
```

No instance set `PMESH_MACHINE`, so panels were not in use across the upgrade.

## The archive and a fresh clone

At ec6f335c, with the JDK 25 hidden, `./pmesh demo` in a fresh clone built and kept every promise. So did the archive's demo, as the user `nobody` in a read-only folder, and it left no process or file.
In each, all 451 measured requests completed, and 7 and 59 calls of the warm-up timed out on the busy machine. `pmesh trino up` said that it needs a JDK 25, and how to install one.

The example programs of 98179f1a are unchanged in this tree, whose tests run them. Only the Spring example's `observing.yaml` changed, for trials and paths' sources, and the changelog has both steps.

## Tests

No test held a real backup with choices, or a database of schema 7. `ReleasedBackupsTest` now opens backups of d6bc6f4, 98179f1a, 82dfd128 and ec6f335c, and fails if the choices' format 2 is not read.
`EnrolledSampleTest` has a dump of schema 7, and fails if a SQL function changes with no migration. It already had the schemas of the four releases.
