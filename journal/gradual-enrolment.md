# Going in and out while old clients run

## The problem

Enrolment took every table and turned away the running version at once. There was no way back: dropping the schema left row security on.

## Options

These were weighed on paper.

| Question | Not taken | Taken |
| --- | --- | --- |
| Who lets old clients in | A flag of the command. An operator could then declassify alone, and the starter's enrolment would close the tables again. | A sink in the policy. Approval, `never` and the audit of the change come with it. |
| Their rows' label | All that they can read. One faith in any open table would then mark every row for good. | The table's source, as for rows from before enrolment |
| Guards' later writes | Compare the high-water label at each unguarded read. That costs each read, and stops the old version at a guard's first labelled write. | The table's destination must admit no more than the sink, so guards' own check holds the line |
| Approval for unenrolling | A declassifier for each category | The same sink |

A listed table is enrolled and reopened in one transaction, so its clients see no gap. Enrolment used to read every row under its lock. It now reads one, unless the table came with labels.

The first form of the trigger had a branch of its own for such writes, which skipped the handling of rows that come back with labels. They now count as declared public.

## What that missed

Those clients hold no lease, so [a fence passed them by](bugs/open-tables-unfenced.md). And the source alone [was too weak for their copies](bugs/open-table-copy-drops-label.md).
