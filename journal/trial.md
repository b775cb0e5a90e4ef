# A trial is a mode of its own

**The problem.** An independent tester (a model) tried the mesh on Spring's PetClinic, and would not roll it out even to observe.
With the control plane killed, an observing instance could not start, and a running one gave 503 to everything after 82 s.
And a load balancer's cache gave a needless label to one new visit, which stored it and closed the table once it enforced.

Both come from one cause. An observer was an enforcer: peers believed its labels, so it needed the lease, the audit and the registry.
It can only do without them if nothing rests on it.

## Who knows that an instance observes

| Option | |
| --- | --- |
| A flag in the policy, as before | An instance with no control plane cannot know the flag. And peers cannot tell one that has heard of its removal from one that has not. |
| A property of the instance | Peers would believe the labels of a process that checks nothing |
| **A role in its certificate** | Chosen. The instance knows it with no network, and each peer sees it in the handshake. A release that does not know the role turns it away. |

To enforcers it is the plain peer `trial:NAME`, so no rule is new. Removing that entry is an ordinary tightening, and open tables already hold up the fence.
A first plan gave all that a trial sends every category. Then no request could cross from a trial to an enforcer while services move over one by one, so it needs a source, like any plain peer.

## How it never refuses

| Option | |
| --- | --- |
| A branch for trials wherever a check refuses | There are dozens, each on the path of every enforcer, and the next one would be forgotten |
| **Other parts behind the same checks** | Chosen. `TrialControl` gives a lease that does not end, on `Policy.onTrial`, in which every destination observes. `Findings` answers for the audit at once. `Gate` and `Judge` are unchanged. |

That covers links and exits. It was wrong to expect it to cover the rest:

- The SQL guard and the Kafka clients rewrite what is sent and store labels, and refuse many statements and settings on their own. So a trial uses the stock clients, under watchers that change nothing.
- The guard of files and sockets closes sockets, stamps files, refuses mappings and arms a kernel timer. So it is never opened, and three of its idle branches tell the trial of a write.
- The starter stops at a dozen settings. On trial none of its guards is made.

The price is precision. A statement's label comes from its words, and rows have none. To make up for that, a write that holds more than its table's sources is a finding.
Keeping one label for each table in the process would have given every reader of a name the faith that another request wrote, which is the needless label again.

The first walk under load closed the tables while a trial still ran, to show it shut out. It was, but it stayed in its consumer group, and Spring's stock error handler dropped the events that it could not store. Its consumer now [leaves the group](bugs/shut-out-trial-drops-events.md).

Only the chosen options were built. A trial reports no counts of flows, as the search for earlier copies takes those to be complete.
