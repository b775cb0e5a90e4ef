# The check of 67e30b76

An independent tester (a model) recorded what clients sent and got back while nodes failed, and judged the record by its own copy of the rules.
[The check before](check-of-d2a2c8ec.md) had left consent and the upgrade without a verdict.

## Promises

The record holds [the five promises](../docs/promises.md), durability, exactly-once outputs, and recovery within 20 s of the last fault.
Of the newer promises, it holds these:

- After a withdrawal is acknowledged, none of that member's data reaches the purpose: by gRPC, Kafka, JDBC, `SqlClient`, the query engine or an open scan.
- A member who consents is not blocked, skipped or left out of a scan. Each choice is in the audit. An erasure deletes her row.
- `SqlClient` keeps the JDBC guard's labels, loses no acknowledged write, and reads nothing stale.
- A value in a shared map keeps its writer's label.
- A database whose three copies all crash needs no vouch.

No rule was eased. The clients' recording classes are under `heap_exempt`, and the admin waits 100 s for a fence.

## Runs

Each cluster had three control nodes, three brokers and three copies of a database, on one machine of 32 cores. Each shared it with other work, at a load of up to 360.

| Commit | Run | Seed | Faults and steps | Deliveries | Row writes | Blocks | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 63d00706 | Overlapping faults | 4811 | 28 | 244,329 | 63,122 | 52,038 | Keyed state failed: the tester had left out `--changelog` |
| 63d00706 | The same | 4812 | 25 | 215,672 | 59,241 | 42,865 | No violation |
| 63d00706 | Upgrade from 87e1fe6a | 4813 | | | | | None: it waited for `status`, and ran out of time |
| 927229e1 | Overlapping faults, two erasures | 4814 | 23 | 396,196 | 98,305 | 78,113 | **One violation**, below. The erasures failed, as the tester named no database |
| 927229e1 | Upgrade, then faults | 4815 | 18 | 684,242 | 115,212 | 104,932 | No violation |
| 927229e1 | Overlapping faults, two erasures | 4816 | 29 | 304,903 | 68,757 | 58,445 | No violation |
| 67e30b76 | Overlapping faults, two erasures | 4822 | 24 | 254,713 | 62,087 | 50,276 | No violation |
| 67e30b76 | Upgrade, then faults | 4823 | 18 | 590,258 | 100,430 | 96,446 | No violation |

Each record also gets 31 planted violations. All were caught, but for two on keyed state in 4811. In 4812 two fell on one row, and were caught once moved apart.

The upgrade took the changelog's seven steps under load, and then read every topic and table back with the new jars.
In 4815, moving the control nodes and brokers cost no traffic, the keepers 0.6 s, and steps 4 to 6 up to 26 s.

The archive was built in a fresh clone, at d5d09f96 and at 67e30b76. Its demo passed both times as an ordinary user, the second in 131 s.

## The project's own check

It ran at 67e30b76 with `--consent`, on a quiet machine.

**Seed 4821, for 300 s, failed with no verdict:** "Could not change the policy in three minutes". It was not run again.
One root came back on an old copy of its disk, and took 12 s to ask for admission. The schedule killed a second root 0.2 s later, before the first was admitted, and then emptied the third's disk.
With two of three disks bad, the roots suspended, [as they should](../docs/fence.md), and the check's admin resumes them only in runs with restores.
So the schedule assumes that a root is back in 12 s, and this one was not. Why it started so slowly was not traced. The judge refuses a record with no end.

Seed 4824, for 180 s, found no violation in 1,841,771 transfers, with 81 faults and 131 tightenings. Its worst stall was 9.1 s unexcused. That does not clear 4821.

## Finds

- **`onBlocked` can miss a record.** One of 4814's records was neither handled nor reported. Its member withdrew while it waited in a batch, and the last check blocked it.
  The audit has a block of its category at that moment, which names the partition but no offset. Nothing leaked, and nothing allowed was lost. This is not mended: the later runs did not meet the race.
- The new `pmesh status` fails on the old schema until step 5, over a missing column `alias`. The changelog now says to use the earlier one.
- An earlier `AdminClient` cannot apply a policy once a new root leads, as it sends no `replaces`. Step 1 now says so.
- Under overlapping faults, sends to Kafka stopped for up to 24 s. That breaks no promise.

## Changed tests

The tester read each change, and ran none of these tests.

| Change | As strict? |
| --- | --- |
| `TwoWorldsByKeyTest`, d92d7f9f | No. The same count over six seeds in place of four lowered the floor from 3% to 2%. 0924859d restores 3%. |
| `HealthTest`, db71e874 | Not on time: a slow link may take 31 rounds, where it had 12, and 6 in another case. That is the new, documented rule. The test now also fails a verdict that comes a round early, and keeps every earlier case. |
| `WithdrawnMembersTest`, `ConsentTest`, `ConsentPlaneTest`, `ConsentCommandsTest` | Yes, for the new rules on groups and ids. They now expect an erasure to leave other spellings of a number. |
| `PolicyPageTest` | Stricter: the commit now falls between the two reads. |
| `EnrolledSampleTest` | Yes for functions. The new aggregates are compared by signature and rights alone. |
| The stand-in's first requests, 80593a04 | No assertion changed, but runs on one machine now begin warm. |
| The stand-in's joins, dab47827 | They no longer fail on an empty payload, since a size of 0 can be drawn. One that is wrongly empty passes too. |

The other changes to tests since 63d00706 only add cases.

## Not covered

Revocation, the sidecar, `observe`, `Admission` and planned overload, aggregates under consent, erasure across a restore, a control outage as long as a reserve,
rejoining during a zone's outage, and a whole site's power cut. Data of d6bc6f4 and 175101c was last opened at d2a2c8ec.
A killed process keeps its page cache, so no fault tested `fsync`.
