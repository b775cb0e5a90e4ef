# Earlier copies, when a source gains a category

**Problem.** A service copied `surveys.answer` into a table and a topic while it was public. The column then gained
`religion`, `apply` was acknowledged, and ads still read both copies. The product said so in a note and in the manual.
Labels hold categories and not sources, so nothing in a copy tells where it came from.

## Options

I built only the last, and ruled the others out by reasoning, not by measurement.

| Option | Why not |
| --- | --- |
| Sources in labels | Exact, but a label would grow with the 25,000 tables, and every stored format would change. |
| A fixed-size filter of sources in labels | Wide joins and batches fill it, and old data has none. |
| Give the category to all data older than the version | Sound, and closes the whole warehouse. |
| Record each edge durably before its first use | No gaps, ever. But a first read would wait for the control plane, in checks that must not block. |
| Follow the flow counts, and fall back on the policy where they have gaps | Built. It adds one count for each table of a statement, and no round trip. |

## What the counts lacked

They could not answer the question as they were. A copy inside SQL was not counted from table to table, a join came from
`query`, no count named a column, and declassifications were not counted. Without columns, a new column of a busy table
would have listed all that the table ever fed. The enforcer's table also lost a flow as soon as its four slots were taken,
well before the table was full, and one lost flow is a gap for good. Those flows now go to a bounded map.

## The last seconds

Reports come every 5 to 30 s. Waiting for them would make each such `apply` take that long, and would compare clocks. Flushing when
an enforcer installs the version is not enough: one that has flushed can still get old-label data from one that has not yet
switched. So the root raises a number in the directory, which wardens push anyway, and each enforcer reports at once and
quotes it. Whoever has not quoted it, and did not stop in order, is a gap. An enforcer that died before its first report
would be invisible, so `connect` waits for that report. It waits only 2 s, as starting must not need the audit. An enforcer
that starts during an audit outage and dies before it ends is therefore still unseen.

## Two looks

No look before the commit can be final, since copies are made until the fence ends. Refusing all reads of the source
during the change would close that window, at the price of an outage. Instead the roots look again after the fence, and
withhold the acknowledgement. The version stays marked as unsettled in the ledger, so applying anything else, or rolling
back, does not get round it. Such a later version is still committed and fenced: an urgent tightening must not wait for a waiver.

My first second look failed its own test. It took the new version as one under which a new route "could have been read",
and so asked for waivers for a route that never had data. A version counts only while the source lacks the gain.

## Following the data

A service that reads the source taints what it sends, but only under labels that cover the label it read: a zone's label
only rises. That keeps unrelated writes of a busy service off the list when the data had a label, and is no help when it was
public. A declassifier resets it, as its rule may have been another then. A store resets it too, since labels can be
corrected, and since labelling the store makes it a source whose own copies would be asked for next. Time is ignored.

A gap has no end, because a dead enforcer and one that cannot report look the same. So nearly every old cluster has one,
and gaps had to be cheap: one line and one flag, however many tables. For the same reason "never had data" cannot rest on
the absence of flows. A route with no source is blocked, and a table that was no destination cannot be read, so the policy's
history proves those. A column added after enrolment cannot be read without a source, but only the guard knows which
columns those are, so it reports each table's enrolled columns once. That is evidence by presence, which a gap cannot spoil,
unless two databases have a table of one name and all users of one of them died unheard.

## Numbers

The search alone, in a JVM with 256 MB and two cores, on a machine whose load average was 54. There were 25,199 tables,
and 200 versions that each changed the destinations. These are three runs of a scratch program, the first of them cold.

| Input | Time | Answer |
| --- | --- | --- |
| 200,000 random flows among 200 services, with 2,000 labels | 3.7, 2.3, 2.2 s | 24,535 stores with their paths, 1.3 MB |
| No flows, and one gap | 1.7, 1.5, 1.2 s | 25,199 names in one entry, 190 KB |

So over half of it is rebuilding the versions. Reading a large fleet's audit was not measured again.

`PrivacyAnswersTest` runs the demo and compares with the checker's histories. The stores that recorded flows lead to from
`beliefs` are exactly the two that got its data. I had expected no gap there, and got the seven warehouse tables as well:
a run ends by killing the query engine, which the older test of silence would have noticed only a minute later.

## Left open

Data in a service's memory keeps its label, so a job that read before the change can still write after the acknowledgement.
`apply` names those services. Refusing every zone that is older than the version would close it for zones, and would fail
requests across the fleet whenever a source is added.
