# The check of d2a2c8ec

An independent tester (a model) recorded what clients sent and got back while nodes failed, and judged the record by its own copy of the rules.
[A later check](last-check.md) repeated it.

## Promises

The record holds [the five promises](../docs/promises.md), durability, exactly-once outputs, and recovery within 20 s of the last fault.
Of the newer promises, it holds these:

- After a withdrawal is acknowledged, none of that member's data reaches the purpose. Other members' data does.
- `SqlClient` keeps the JDBC guard's labels, loses no acknowledged write, and reads nothing stale.
- A database whose three copies all crash needs no vouch.

No rule was eased. The clients' own classes are under `heap_exempt`, and the admin waits 100 s for a fence.

## Runs

Each cluster had three control nodes, three brokers and three copies of a database, on ten shared cores.

| Run | Seed | Faults | Deliveries | Row writes | Blocks | Versions | Planted violations caught | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Overlapping faults | 4801 | 20 | 131,812 | 28,677 | 19,512 | 124 | 25 of 25 | No violation |
| With consent and `SqlClient` | 4802 | 16 | 127,320 | 29,773 | 24,229 | 125 | 26 of 26 | Two rules failed |
| Upgrade from 87e1fe6a under load | 4803 | 10 steps | 208,344 | 44,046 | 37,536 | 89 | 24 of 25 | The final read failed |

The tester traced both failures to its own clients, and mended them, but did not run them again.

- **4802** counted 12,365 weaker labels and 1,208 blocks of consenting members. The client joined, and compared with, a label of unknown members.
  So consent over gRPC, and the categories on members' rows and records, have no verdict.
  No delivery followed a withdrawal, among 15,647 through Kafka, JDBC, `SqlClient` and the query engine. All other rules held.
- **4803** read everything back with the old release's jars, which refuse the new schema and header, as the changelog says.
  That made 14,195 violations, 1,719 of them records that seemed lost. Whether topics are complete after an upgrade has no verdict.
  The rules on deliveries, the fence, the audit and the tables' values held.

Data stored by d6bc6f4 and by 175101c opens: 100 rows and 100 records each had their values and labels, five audit records were kept, and `doctor` passed.

## Finds

- The archive did not build, since a Javadoc comment named an exception that was not imported. 821f7fa6 mends it.
- With all brokers killed and one on an old disk, sends stopped for 42 s. That breaks no promise.

## Not covered

Revocation, erasure, the sidecar, `observe`, `Admission` and planned overload, a control outage as long as a reserve, rejoining during a zone's outage,
a whole site's power cut, and the demo from the archive. A killed process keeps its page cache, so no fault tested `fsync`.
