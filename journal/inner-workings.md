# Inner workings, and the finer rules

The manual had grown to 70,000 words, and a newcomer could not read it. It gave each rule with all its exceptions, in words that it never defined.
Its rewrite keeps what a user must know or do. This page has the rest, in its old words and as it stood at ec6f335c: how things work inside, the corner cases that end in a block or a clear error, and figures that were measured once.
The code, and not this page, is kept up to date.

The old words are those of the code. A *root* is a policy server, a *warden* a lease server, a *keeper* a failover agent, a *grant* a lease, a *reserve* a long lease, an *edition* a version of the policy or of members' choices, and *she* is a member.

## The fence

Raft assumes that a disk has all that it confirmed, which a restored one may not. So each start of a root is a new **incarnation** with an empty log, which is not clear for its first term. It gets a vote in one of [two ways](rule-7.md).
**Admission.** A running majority commits a **roster** in which it replaces its predecessor. Wardens count only grants from the newest roster.
**Cold start.** With no majority, or no leader in ten terms (two, if Raft's voters include no running majority), the roots found a new group from their newest log. That takes all roots, or four of five with data, since a majority's only copy of a commit might be on an old disk.
Two of three suffice if one stopped in good order and the other has run since.
Empty roots found nothing until an admin tells each.
A lone root has no other log to compare with, so it syncs how far its log has got to a second file.
Whenever a commit [may be lost](control-restores.md), the roots **suspend** until an admin supplies the policy. A founding has a higher *epoch* than those before it, which after a loss comes from the time of day, so that it outranks disks that turn up later.

Each enforcer also holds a **reserve**: a grant of 90 s, renewed about every 10 s. So allowed work goes on for at least 75 s with no control plane.

After a crash on a machine that is up, all these waits are about 4.5 s. The proof is a **will**: a file in `/dev/shm/pmesh-wills-UID` that the process keeps locked, on 64-bit Linux.
A neighbour, a waiting shell or the pod's next container reports the freed lock. To speed that up, give all containers one folder of the host's `tmpfs` in `PMESH_WILLS`.

Roots whose disks went back repeat their versions' numbers. So each cold start begins a **stretch** with a random id, and notes where the last one ended. A **position** is a stretch and a version.
Every request for a lease names one, and a warden has its own on disk before it answers a fence. The roots remember 500 stretches. A resume accounts for all that was lost before it.
After a start from their disks, the roots grant nothing until most wardens of each cell have shown their positions. An enforcer's position counts only with the seal that a warden gave it, so a service's key cannot suspend the roots.

| The instances that declare | A fence passes in seconds the loss of | Work outlives the control plane together with |
| --- | --- | --- |
| Three or more in each of three availability zones | An instance, a machine or an availability zone | A machine or an availability zone |
| Six others within reach of each, with at most three counted on a machine and none on its own | An instance or a machine | A machine, and one of two availability zones if its own has three such others |
| Fewer | Nothing but a crash that a will proves | Anything |

`pmesh status` says how many enforcers are in each row. A new one draws on no reserve while it greets its first signers, for 3 s at most, so its loss holds up no fence either.

The roots offer each enforcer six **signers**: other enforcers, off its machine, and three in each other availability zone. It asks for that panel only once it has reached all six, so a firewall cannot take its reserve away in silence.
It keeps those connections, which carry nothing while leases flow. When a signer goes it gets a new panel. If there is none to be had, it goes back to a reserve with no panel once fewer than three signers are left, or only three for a minute.
With less than half a term of grants left, it asks its signers each second for a **slice** of 3 s.

- A signature is a grant whose floor is the signer's version, so rules 1, 2 and 9 hold for it. Only those of the very processes that the roots' log names count.
- A signer **hands over** the versions that the asker lacks, so a control plane that dies between two wardens stops nobody. Each has its warden's signature, so a service's key cannot loosen a policy.
- A change of over 256 KB, such as an import of choices, is not handed over. A signer then waits 4 s before it says that it is clear. Until it has said so, it signs for the older version of an enforcer that is still fetching the change, and the fence waits for that enforcer.
- A signer is clear for a version once it has it, and its signatures with a lower floor have run out. One that stops in good order first waits for those, and is then clear for all.
- The roots call a panel **silent** once fences have passed its enforcer for 5 s, or that has not renewed for 22 s. A signer that the enforcer has not asked for 5 s then **renounces** the panel: it never signs for it again, and counts as clear for all versions. An enforcer that returns takes the same signers as a new panel.
- A fence reckons with an old panel until its last slice has ended. An enforcer that a fence has passed gets a new one only once it has caught up.

An enforcer logs each edition that its transfers in flight, or a pause, have held up for 500 ms.

- An enforcer that is cut off together with three of its signers cannot tell that from an outage. It goes on, and a fence waits out its reserve.
- Each fence needs four signers of a lost enforcer until they have renounced it. So the loss of an availability zone holds fences until that enforcer's reserve ends, if its machine in another zone is lost with it or in the 10 s before. While nothing changes, those are 25 s. After a zone's loss, the rest take up to 40 s to get new panels.
- An enforcer that reaches neither wardens nor three signers stops within 4 s. Once its panel is renounced, only a warden can start it again.
- While one reaches its signers and no warden, each fence takes up to 4 s.
- An enforcer that lacks a large edition stops after a minute, or within 7 s if it alone is cut off from the wardens. It also stops while one installation takes over 3 s.

- **One root:** traffic goes on. If it led, commits wait for an election: at once if it died, after 0.5 to 1 s if it is silent, after about 1.2 s if its own disk stalls, and after 8 s if it commits nothing for another reason. Slow disks stretch these up to eightfold. With the leader's disk stalled, the slowest acknowledgement of one run took 6 s.

## Peers and approvals

Peers under one prefix count as one, so list a cache's servers together. So do plain sockets that reach one address and port under any name, and HTTP sinks and sockets that name one host and port. The edge has only its source's label.

- While the roots are away, a process that has been reading from peers goes on for as long as its reserve. Any other read from one waits or is refused, as does a first send.
- A category is blocked if it would complete a forbidden combination with the peer's source and all that it was sent, by anybody and about any member. So the part that comes first keeps the other out until the peer is `emptied`.
- A peer that stops being `stateless` counts as holding all that it was allowed, until it is `emptied`. A process that read from it with no lease meanwhile carries all that it may hold.
- After a restore of the roots, each peer counts as holding all that it may, and all that the audit has counted since the backup, until it is `emptied`.
- Roots that start empty may follow lost ones, so the same holds for the peers and sidecars in their first policy. `apply --first` says that none came before, as does a `pmesh up` that makes the authority.
- Give a peer a source for what it got at another address, outside the mesh, or before it.

- A category's owner approves when a rule, combination or `never` over it weakens, even while another still blocks the flow, and when it joins `opt_outs`. A new owner approves too.
- The owners of what a declassifier removes approve when it is added or can release more. They also approve when what it adds may go further, through any chain.
- The owners of what a destination admits approve when it is added, admits more, loses `one_label`, or turns from a carrier or store into a sink or a service with purposes.
- A source's owners approve when its purposes bar less, or its topic stops being `compacted`.
- The owners of all *restricted* categories approve a first source that lacks theirs, and its first destination, since those let unlabelled data be read.
  They also approve more `pure_functions`, `heap_exempt`, `stateless` or `emptied`, and a `file:` entry that goes, gains a purpose or stops observing, since it labels the files that have no stamp.
  A category is restricted if it may not go everywhere, if a source declares purposes for it, or if `consent` is in use.
- Those owners approve when a destination starts to `observe` or changes meanwhile, or a sink or service is removed while a service observes.
- Every owner approves weaker `consent`, and any change to `subjects` while that is in use.

New purposes and categories need no approval. Nor does a source that gains a category, but its earlier copies must be labelled or waived.
An approval is used once. For a week, it outlives other changes that leave alone all that its owner saw:

- the rules that the change edits, the flows that it gains, and who is asked for what reasons
- those owners' categories and the ones that it names, with their ancestors, and each combination, `never`, declassifier or opt-out that names one
- the entries, sources and subjects of each place that it edits or opens, and `consent`
- all `subjects` if it edits `consent`, and all services and sinks if it edits a service that observes

So two teams' new services can be approved in one week and applied in any order. An approval to open religion to ads does not hold after a new ad service is added.
An approval of over 200 edits, and any waiver, holds for one version only. `pmesh policy unapprove` takes back all of an owner's unused approvals, and a restore of the roots drops everybody's.

## Zones, threads and futures

- Inside a zone, `enter` adds the route's label to it.
- In a task whose request has finished, it opens a zone that starts with that request's label. So start a long-lived worker outside any zone, and let it `enter` for each job.
- Code that attaches a second zone, or its gRPC `Context`, is in both. By itself, a finished request's `Context` gives no zone.

An exception that escapes such work can quote data, so it raises the outer zone. While the work runs, it gains whatever the outer zone reads.
Once the outer zone has opened the result, it gains whatever the inner one reads later.
What a sub-zone leaves in a thread local, a request's attribute, a Hibernate session or an entity raises the zone that reads it. A flush reads a whole session, so give the sub-zone its own.

- A block's record names 32 inputs, and merges the rest.

- Your task, stage, listener, virtual thread or coroutine has the zone that handed it in, also after the request.
- Your platform thread, Guava `Service` or periodic task has it until the request is over, or while a Kafka input waits for it.
- Any of these loses it on taking from a concurrent queue, since the item may be anybody's.
- A shutdown hook, `Cleaner` action or periodic Reactor step has none. Nor has a library's own thread or `Runnable`, as from Mutiny, Vavr or a Spring `Trigger`. A Quartz job can have one.

Work with no zone keeps the label, and cannot send. What it reads raises the request that handed it on.

A future has the label of the code that completes it, with the zones that its task has entered and left. Whoever takes its outcome, runs a stage on it or learns that it is done gains that label, and a thread in no zone keeps it unless the value is null or a `Sealed`. A Spring bean's start keeps it only until the bean is ready.
Printing a pending future gives its task's label. Futures other than the JDK's and Guava's are known by their methods' names, and have a label only with a value or failure.
A `StructuredTaskScope`'s subtask counts as a future. Its `join` gives the labels of all that have ended, unless the joiner is `awaitAll()`.
A future that your callback completes in no zone has its maker's label. One that a library completes there has only the label of what that thread has read, unless you call `zone.adopt(stage)`.

OpenTelemetry's spans and log records have their writers' labels, and only those that the collector may have are exported whole. List it as a `stateless` sink. One that a processor wraps or copies has all that the process has held.
A server's or consumer's span that starts before the label is read gets its record's label, or its request's last one. It is dropped if there is none, as for a request that is denied or served in no zone.
OpenTelemetry's and Brave's baggage, a `TraceState`, and any value in an OpenTelemetry `Context`, give their writers' labels to whoever fetches one, also a propagator.
The context of a Micrometer `Observation` has the label of your code that names it or stores in it. What a framework stores there has none.
If a Quartz job's data has a list, or another serializable value that can change, all later jobs gain the label of what that job read.

## The agent's cost

These are one thread's CPU times in a labelled loop, on JDK 17.

| What | Without the agent | With it |
| --- | --- | --- |
| Four stages on a new future | 139 ns | 315 ns |
| Caffeine's `getIfPresent` | 12 ns | 25 ns |
| Caffeine's `put` | 31 ns | 490 ns |

A cache's labels take 80 to 170 bytes a key. The agent [adds about 2 s to a start](agent-start.md), and 5 to 7 s of CPU.
It keeps ASM and Byte Buddy from the optimising compiler, also where your code uses them.

## The heap

Each field, thread local and key of a JDK hash table is a place. A map that a request makes and fills under one label has that label for all its keys. A table has one label once it keeps those of 100,000 keys beyond its capacity. A `HashMap` or `ConcurrentHashMap` forgets a key that came and went, unless it was added under a lower label than it was changed or removed with.
Any other array, collection or buffer is one place with its views, also when a framework that you give it to writes.
To look a key up in a map that is ordered by access writes its order, which those who list its keys read.
To pass a part of an array of over 16,384 items counts as a write. A framework's object, such as `HttpHeaders`, is one place once you store in it.
So is a DOM document, a latch's count, a Netty buffer until its pool reuses it, the native segments of one arena, and any object of the JDK, a server or a client that is not listed as keeping nothing.
A value that you store in a part of a framework's object raises whoever reads that part, also through the whole. A variable that outlives its scope, or that a lambda captures, keeps its zone's label.
A thread local has no label once it is set back to an earlier public value, by a constant or by the request that read or replaced it.
A label only rises, unless a thread local is replaced, or a `StringBuilder`, `ByteArrayOutputStream`, `ArrayList`, `ArrayDeque` or `HashMap` is emptied.
To store a `Sealed` adds none, and `n++` and `list.add(x)` write without reading.
A class initialiser, and a lazy field that uses no parameter, have only the label of what they read. A `computeIfAbsent` whose function captures and reads nothing does not raise its own later calls.
An object that a framework makes, such as a bean, has the label of what was read to make it. Its sealed fields and what was injected have none.
In no zone, data that a scope returns through an interface labels all that the thread then stores or constructs, so return it `Sealed`.

An array, a collection or a framework's object that only its maker has written names no line, only "the request that made it".
A method that barriers would take past 64 KB has none, and the log names it. Each run of it gives all work the label of all that the process has held, so split or exempt it.
A class that cannot be woven at all does so from the moment it is loaded.
Fill reference data at start, and store members' data as `Sealed.of(value)`.
List a class or package that never holds members' data under `heap_exempt` in the policy. That covers its fields and all that it writes, and needs owners' approval but no restart.
What a request wrote to such new objects of its own before the exemption keeps its label.

An array or a collection has the members of the request that filled it. They are remembered for as long as anything lives that this request stored in a shared field, array, collection, cache or queue.
An object that a later request reads, stores, or puts in a field of what it stores mostly keeps them too.
Otherwise they are forgotten after 32,768 later labels, or 256 of over five members each. A request takes one for each label under which it makes an array or a collection, so one scan of 300 members can take all 256.
The object then keeps its categories, and reaches no purpose with consent. That befalls these:

- What only a framework keeps, such as a session's attribute.
- The items of a list that a later request has replaced by a copy, and the deeper parts of an object that it has replaced.
- What was stored by reflection, `arraycopy`, `Collections.addAll` or a stream's collector, in another request's future, or in a field while its request was still public.

To read a labelled entry in no zone is refused. To iterate, count or print a cache gives the label of all that it has held.
Caffeine's and Guava's refreshes and removal listeners run with the entry's label. A zone on a thread of Ehcache's or cache2k's shares its labels with all that library's caches.

A meter of Micrometer, Prometheus or Dropwizard has the label of your code that records with it. So has a computed name or tag, so make harmless ones at start.
A gauge has the label of what it reads. A framework's own meters have none, but for a client's `uri` tag that your code has put together. So give a client the whole path as one literal, such as `/members/{id}`.
A zone that reads the registry gains these labels. A scrape through `MeshFilter` omits the meters that its caller may not have.
A publisher or scrape in no zone omits labelled meters. That scrape is refused once anything in Dropwizard or `simpleclient` has a label.

Reflection shows no new member, but a record that was loaded before the agent attached loses the type annotations of its `RecordComponent`s.

## The heap's cost

`heap.ComputeBenchmark` (how to run it) times nine kinds of code in a request, over the same with no agent. These are the medians of three runs on JDK 17, on a busy machine. Their means differed by up to 0.15.

| Requests | Geometric mean | Worst kind |
| --- | --- | --- |
| Public | 1.5 | 3.6 |
| Labelled | 1.7 | 5.0 |
| Each of a new member | 2.0 | 5.4 |
| With `one_label` | 1.2 | 1.4 |

What a request makes itself is cheapest: its label is in the object's header, or in a hidden field. A collection that never leaves its method has no barriers.
Dearest are a chain of futures, a loop that copies between arrays, which gets no vector instructions, and tiny methods that work on fields.
Under consent, a field or map that many members' requests write is dearer still, by 5 to 30 times, until it has gathered 16,384 of them.
Headers hold labels on x86-64 HotSpot 17, 21 and 25, with the serial, parallel, G1 or Z collector. Elsewhere, and with compact headers, the log says so at start, and labels go in a weak table. That is as safe, and code that fills arrays is many times slower.
So is work under a new mix of categories once headers have numbered one for each 6.4 KB of heap, and a request's work under its 1,025th label with members.
So is all computing beside OpenTelemetry's agent, which swaps gRPC's contexts unseen.
A service with `one_label` needs no barriers, so the agent takes them out as soon as the policy says so, and logs that. They stay if another enforcer has started in the same JVM.
If one starts there afterwards, the work of each has the label of all that any of them has held, whatever its policy says.

## Libraries

| Library | Tested with | What spreads no label |
| --- | --- | --- |
| Apache HttpClient | 5.5 | A retry of the asynchronous client has its request's zone. |
| c3p0, DBCP, Tomcat's pool | 0.10, 2.11, 11.0 | A cached statement. Its text is the own of each zone that asks the pool for it. |
| Commons Pool 2, under DBCP | 2.12 | The pool. What you store in a pooled object keeps its label. A pool with a factory of your own has the labels of all who made it an object. |
| Commons Lang | 3.20 | A task that `Failable` wraps has its request's zone. |
| datasource-proxy | With PetClinic | Its count of connections |
| Eureka's client | With PetClinic | Heartbeats and fetches, which go on after a sensitive request |
| Feign | 13.6 | A call of an `AsyncFeign` has its request's zone. |
| GraphQL Java | 24.1 | Its cache of accessors, and its parser's tables |
| Okio, under OkHttp | 3.6 | Its pool of buffers |
| Quarkus | 3.33 | Its class loader has no barriers. No adapter guards its server. |
| Spring Cloud LoadBalancer | 5.1 | Its cache of instances, and the balancer that a service's first call makes |

## Consent

If an entry goes, its withdrawals bind the entries above and below it, until the member grants those.

A bare name with `none` or `aggregates` must stand for one kind of thing: stores, routes, peers or a declassifier. Otherwise the policy is rejected. `none` never clears what a sidecar has given its program.

**All other data with a category has unknown members, and no purpose under `consent` gets it.** That includes a remembering peer's replies, but a topic with no entry and no source keeps its writer's members, up to eight.
Data with no category has unknown members too in a table that lacks the column which its entry gives, and in a listed place's file that has no stamp.
So has a file whose size or time of change is not what a service's last write left, unless its place is `stateless`.
When a source gains a category, or an entry names members in what was nobody's, `apply` lists the services that may hold such data. All that they send has unknown members until they restart.

| --- | --- |
| Named members: up to 16,384 inside a process, and eight in a call, file or session | While they all consent |
| More: a *batch* | If all consented when their names were dropped, until anybody's next choice about that purpose. From a cache's key or an unlisted topic, never |
| An *aggregate*: what is listed so, or an SQL `count`, `sum` or `avg` to which over eight members add, in each arm of a `CASE` that any take | If all consented when it was made. No withdrawal recalls it |

The last two also end at `max_age`, by default 30 days by wall clocks. A consumer tries a blocked batch again record by record.
A field that all requests write gathers all their members for good, as does a service with `one_label`. A copy by `CREATE TABLE AS` is a batch, unless it is under `subjects`.
A zone gains the members of each row that it reads, so any of them can stop it. An export that reads each row in a zone of its own outlasts withdrawals, but for that of its first row's member:

So write her row first, or read the other's in a `subZone`. These mark nothing: a copy or join in which `=` ties each row to the same member, the count of an earlier write, and a `count` with no `GROUP BY`.
Values from a table that is not under `subjects` count as others', as do those of a scan that does not name its members, such as one with a fetch size. List such tables, with `none` if they hold no member's data.
A copy of a marked row is marked, as are that member's other rows in the same copy.
The rows that triggers, `MERGE` and writes inside `WITH` make follow the same rule, and so does a row that a cascade gives to another member or to none. They mark nothing if all their data is one listed member's, or in these forms:

| Write | Tied by |
| --- | --- |
| A trigger's `INSERT` | `NEW`'s or `OLD`'s member as the value of the member's column, and for an upsert that column in `ON CONFLICT` |
| Its `INSERT` from one table | That table's member as the value, if it is a transition table or is tied as below |
| Its `UPDATE` or `SELECT` of one table | `member = NEW.member` in a `WHERE` with no `OR` |
| `MERGE` from a table | `t.member = s.member` in `ON`, and `s.member` in each `INSERT` |
| `WITH gone AS (DELETE ...) INSERT ... FROM gone` | The returned member as the value, with no join or subquery |

These, and `CREATE TABLE AS`, mark all their rows if they read a table that has a marked row, unless a range of keys leaves that out.

A change is audited, committed, and fenced like a tightening, up to four times a second. A silent enforcer delays its acknowledgement by about 4 s, or by up to 93 s if it has no panel.
If the root that has a change falls silent, another is asked within a second. A silent warden holds up the audit, and so the commit, by up to 3 s.
A failed change may still take effect. A withdrawal is always safe to repeat. Repeat a grant only while it is still her last word.
A grant lifts only the withdrawals from before its call began, however long it is held up. If one has overtaken it, a service's call returns as if the grant had come first.
A command, an admin's program or a service with no lease gets an error. So may a grant that began before a root's start.
`import` leaves such grants out and counts them. If it is cut short, the next run of that file goes by the first one's start.
One list cannot erase a member and then grant for her.
An import of over 20,000 rows travels in packed lists, and needs about 25 bytes of the command's heap for each row. Programs use `ConsentClient.load`.
The audit has those lists under `members:0` to `members:255`, so find a member's with `consent show`, and not with `audit --destination member:ID`.
Until `pmesh control upgrade` has run on a mesh from an earlier release, imports go row by row, and each change sends enforcers up to 2 KB.

There a grant lifts a withdrawal only if the roots' clocks also date it later. Withdrawals that another control plane recorded count too.

## Erasure

`erase` withdraws every purpose, also future ones. It deletes her rows and tombstones from each table under `subjects` and its copies, in the local cluster's databases or those given with `--database` or `--url`. That is an audited declassification.
Many members cost little more than one, so gather them. Up to 250 tables share a transaction, and those that refer to others go first.
If a foreign key or a trigger's error stops one member's deletes, her rows in those tables stay, and the others' go. The error names her, or past some 20 such members counts those who are left.
Each database gives a receipt: the rows that went from each table, how many tables were searched, whether any may have more, and the time. `--json` has them under `receipts`.
It erases all that it can, and then fails for each place that may still have her: a table whose trigger keeps her rows, that lacks the column or is not enrolled, one that cannot be searched, or a database that it was not given. List a database that is gone as `"table:NAME/TABLE": none`.
If her rows had labels of their own, it waits for the transactions that use their table, and fails if one lasts over 20 s. Run it again then.

A table of members is not open to a sink that needs their consent.

They find the member's column in a copy if the statement took it unchanged, through any joins, views, subqueries and set operations.

| A table with rows, and no entry | An erasure |
| --- | --- |
| Made by `CREATE TABLE AS` with that column, if each later `INSERT ... SELECT` gave it too | Deletes her rows |
| An engine client's own table, if each `INSERT ... SELECT` gave it the same such column | Deletes her rows |
| Such a copy whose rows may have others' values: from a join that `=` does not tie to the member, or a window function other than a rank or `count` | Deletes her rows, and fails. So it does for a listed table that was made so |
| Any other that got members' data from a statement or trigger | Fails |
| Any other with a category, or with rows that have no label | Fails, unless all its categories were copied from tables that are nobody's |

List such a table under `subjects`, with its column, `none` or `aggregates`. Or drop it, erase again, and then make it anew.
An erasure also fails for each topic with no entry that, by the audit's counts, has had data with a category.
It waits up to 20 s for copies that are under way.

## Members' ids, and figures for consent

A padded one's key is `0x41` in seven bits, seven for the padding and 50 for the number. Other ids take the first 8 bytes of their SHA-256, with the top bit set.
A UUID's case and hyphens do not count. Among 60 million, the chance that any two share a key is 1 in 5,000. The refusal of either then binds both, and once both have chosen, no grant of theirs counts.

A padded number that is negative, has over 15 digits, 20 leading zeros or two decimals, or is 32 digits wide or more, has no key of its own. It can be erased, but its data reaches no purpose under `consent`.

A formatted number such as `7 000` or `1.2E7` is not, nor one that is padded to 32 digits, nor are `null`, `undefined`, `NaN` and their like. Every interface refuses a choice under such an id, and a header, a record's key or `consent().of` gives unknown members for it.

A warden holds the same, and a root twice that for ids that are not integers. So a node of 1 GB that is both has room for 18 million choices under UUIDs.
A change sends an enforcer its key. One that has missed about four minutes of changes, or 250,000, gets all choices again.

With 18 million withdrawals, on the three nodes of `pmesh up` with their heaps of 1 GB. Each is one run on ten cores of a busy machine.

| | Integers | UUIDs |
| --- | --- | --- |
| `consent import`, with no election | 15 s | 39 s |
| Live heap: an enforcer's whole JVM; a node | 32; 53 MB | 175; 545 MB |
| 1,000 withdrawals a second with two enforcers: median; p99 | 234; 485 ms | 229; 523 ms |
| Bytes of each to an enforcer | 6 | 17 |
| From `pmesh up` on the stopped cluster until `status` is content | 11 s | 17 s |

Among 60 million members, a topic's record costs its writer's enforcer about 0.5 µs and a reader's 0.9, against 0.2 and 0.1 with no consent (`policy.RecordsOfMembers consent`, three runs beside other work).
[The journal](main-job-with-consent.md) has where the main job's time goes with consent.
With 2,000 enforcers, 600,000 earlier withdrawals and the control plane on eight cores of a busy machine, the cores do not keep up: the median was 19 to 25 s, the p99 26 to 33 s, and most leases lapsed.
That misses the goal of 1 s (three rounds of one run of `control.ConsentBenchmark --enforcers 2000`).
Erasing 1,000 members who had rows in each of 10,000 tables took 160 s, on a machine with five threads waiting for each core.

## Exits

- A value in the MDC keeps its label. If that is forbidden, later events lose their context.
- Code that holds data cannot rename a running thread.
- An exception keeps its zone's label, and in no zone its message reads as a notice. So log a failure inside its request's zone.

`GuardedAppender` makes synchronous Logback appenders with `immediateFlush` a sink of any name ([sample](../examples/samples/src/main/resources/dev/pmesh/examples/exits/logback.xml)).
It withholds events from no zone, without a lease, and before `GuardedAppender.bind(enforcer)`.

A blocking client or server, such as `HttpURLConnection`, is checked against its zone. Any other, such as the JDK's HTTP client or an exporter, is checked against all that the process has ever held,
since its I/O thread may write any request's data. So declare its origin to `MeshHttpClient`, and give a management port `MeshFilter.atEdge`, as the starter does. Once a request reaches a servlet past the filter, its port counts as unguarded.

A blocking read in a zone raises that zone. A read by a client's I/O thread raises every request until the process ends.
A reply in a client's own cache, such as Apache's, has the label of the request that fetched it.

- Code in no zone holds the data of the zones that its thread or task has left. So write or print public text in a public zone.
- A symbolic link, and on Linux an open file that was moved, is checked against both places.
- Data is refused for a file with several hard links, `AsynchronousFileChannel`, `Preferences`, and an embedded H2, SQLite, HSQLDB, Derby or DuckDB.
- No code can map a file for writing. On Linux an earlier mapping stops `connect`, unless `-Dpmesh.mappedWithoutData=FOLDER` says that it gets no data.
- A library's static initializer may unpack native code unlisted.

**Reading.** A file has the label of all that services wrote to it, and of the code that copied, moved or hard-linked it into a listed place. It can be moved, copied or linked only to a name listed for that label, though a log can always move to an unlisted one.
A name has the label of the code that made it. To list or watch its folder gains that, and so does reading, resolving or opening a path through a link, or reading a user-defined attribute. A name keeps its label when its file is replaced.
A program such as `cp` may write to a listed file at any time, so the file is also restricted to its place's purposes. Keep public inputs elsewhere.
Even `file:/*` leaves `/etc`, `/usr`, `/proc`, `/sys`, the JDK, the class path and the files that class loaders read public. If only services change a place's files, as where a container spools uploads, declare that:

A labelled line goes to such a file, or to one that another user owns, only if its readers can tell. So it must be listed, or lie under `/var/log`. On a file system with no attributes it may also be named as a log: `*.log` or `*.out` with any date or number, or any file in a folder `log` or `logs`.
Elsewhere the line becomes a notice. To read an unlisted file of these kinds that has no stored label gains all that any service's log may hold. Settings and code stay public.

Output for a file, the log or a pipeline's next command passes through the service, which checks each piece. It has all that the policy lets the command be sent, so declare filters such as `gzip` stateless.

- Without a lease, the output waits. If it is denied, or the enforcer has closed, the child is killed. So one that must outlive the service opens its own file.
- For its `Process` and `ProcessHandle`, a child has ended only once its output is in the file or the log. Its status is 137 if some was stopped. Another process may see the child end before its file is whole.
- The child sees a pipe, so it has no terminal and cannot seek. If it must, give it the file's name.
- An input file in a listed place passes through the service too, and ends early if the service dies.
  If it comes into one while the child runs, the service's writes to it are checked against the command too.

A denial does not close the file, and it can be rolled within its folder. A record for a pipe has at most 4,096 bytes.

The JVM writes unchecked for `jcmd GC.heap_dump`, `-XX:+HeapDumpOnOutOfMemoryError` and the recorder's repository, so point those at a listed place too. A service that reads such a file, or another process's recording with no stored label, gains every category.

Native code may write anywhere and keep anything. So a call to it is checked against the sink `native:NAME`, and gains the label of all that this was sent, unless it is `stateless`.
A denial is an `UncheckedIOException`. An initialiser that has read no data is not checked.

A write is checked under the label of all that waits above it in the JDK's buffers and compressors or a Jackson generator. So a tightening can fail the `close` of a compressed export, and leave it incomplete.
Code that holds data flushes a buffered stream at each write. The JDK's readers give the label of what they read ahead to whoever reads next.

With under 0.4 s of lease left, the write is refused. One that blocks is checked every 50 ms, and aborted if need be.

Above 100,000 writes a second, the timer stays set until 4 ms after the last.

## gRPC

- What another request's thread sends has both zones' labels. A send from no zone is refused.
- A handler's exception goes to SLF4J, and the caller gets `UNKNOWN` with no detail.
- A cancellation's cause gives the canceller's label to the call's zone. The server is not told that cause.

Of what arrives, stream tracers and `callExecutor` see only sizes, status codes and the headers with a trace's ids. A binary log is refused.
A reply raises the zone that started the call, and any other that reads it. `MeshGrpc.future(stub, s -> s.faith(member))` gives it as a `CompletableFuture`.

One loop has [carried](service-hand-offs.md#one-loop-is-one-core) 9,000 requests a second. Beyond that, `new EventLoop(threads)` takes about 30% more CPU, and callers need a connection for each thread.

A channel uses at most 8 random instances, and swaps an unreachable one for a spare. It sends less to one that is slow, without a lease or full,
and raises a new one's share over 30 s. One that stalls again and again, as on a crowded host, loses nearly all its calls within half a second, and gets two a second until it is well.

Below that number it acts only when all of a method's calls are slow, and some take over half of their deadline (10 s by default). So a sick store that only some calls need shuts out no others.
It also acts on a surge that has kept over 256 calls open for a sixteenth of their deadline, and faster than they are answered.
It then admits as many as keep a call at about a quarter of that, or at the time that it needs with no crowd. A refused call ends with `RESOURCE_EXHAUSTED`, unseen by any handler.

A guarded call through a plain proxy is refused, as the header `pmesh-client` or `pmesh-server` reveals it.

## HTTP

- OkHttp, Apache's classic client and Feign call a service over HTTP/1.1 on the caller's own thread, at a cost in CPU. Uploads over 32 KB, calls outside or through a proxy, and all other clients run on the JDK's client, which takes up to twice as much.
- Its pool, resolver and connection listeners are not used, and neither is a `Host` header, nor the JVM's default cookie handler or authenticator under Feign. OkHttp's interceptors see no `connection()`. Apache's `IOReactorConfig` does not apply.
- A client with a proxy of its own keeps its own connections. So does OkHttp with pinned certificates, the JDK's or Feign's with its own `SSLContext`, and Feign with its own `getConnection`. Those are plain sockets, as is any other origin, a WebSocket, and a call outside from no zone.
- Any client with its own trust store, keys, verifier or protocols keeps its connections to `outside` and `plain` servers too. A service is called with the mesh's certificates. To reach an `outside` server through the guarded client, give that client the settings instead.
- Reactor Netty's callbacks, such as `doOnConnected`, need its own connection. With one, a call to a service fails and names the cure, and any other call keeps Netty's connection.
- A client that keeps cookies, as Apache's does by default, does not see the `Set-Cookie` of a labelled call. To read that, switch its cookies off. The JDK's client fails with a cookie handler or an authenticator.

Servlets, asynchronous tasks, listeners, error pages and your own valves run in the request's zone, once it is admitted. A response is checked with its headers when it is complete, flushed, or fills both its buffer and 64 KB.

Code in no zone can write neither a response nor an attribute.
The file of saved sessions is a plain exit, and attributes that it may not have are left out. A database is sent a session under all its labels.
With no lease, idle sessions stay in memory, and a stop encrypts labelled attributes. If the service's key is then replaced, reading them needs the roots.
A request that was not admitted has no label, so the access log shows only its time and status. Tomcat's messages outside the zone may quote a request, so only their exceptions' classes and traces are logged.

- A POST, and any request with `_method` or a header such as `X-HTTP-Method-Override`, gets the sources of all methods. A forward, include or rewrite adds those of the new path, and a `Referer` those of its address.
- A CORS preflight, and a form with `_method`, get in where the method that they name is listed.

A zone can rise after the headers have gone. So each piece of a streamed body is checked, and the body stops at the first forbidden one. A plain peer then sees a broken connection.
A request body of known length up to 1 MB, or a form up to 64 MB, is labelled whole. After a tightening that forbids it, reading it throws.

- An enforcer blocks a valve's own answer, which has no label.
- A session manager's filter of classes must admit `byte[]`.
- Non-blocking servlet I/O, trailers, upgrades, WebSockets and pushed responses are not supported. Frames are not compressed.
- A forbidden write to a stalled plain caller is interrupted. If that fails, the process is killed when its lease ends.
- `previousResponse()` is empty after a redirect.

## Kafka's clients

A commit in no zone has all its senders' labels. A declassified record stays so unless the zone gains another category. Transactions time out after 10 s by default, because readers wait behind a dead producer.

A topic whose source the service may not have is kept from it whole. That is audited and logged once for each version of the policy, its offsets wait, and the consumer's other topics go on.

| Call | Does |
| --- | --- |
| `deadLetters(topic)` | Parks failures under the label that their handling reached, if they may go there. The headers `pmesh.error`, `pmesh.origin` and `pmesh.failures` say why. |
| `retries(topic, n)` | First sends a failure `n` times through that topic, with no delay. `pmesh.timestamp` keeps its first timestamp. A retry keeps its partition's number, so with keyed state the topic needs as many partitions as the input. |
| `transactions(producer)` | Runs each call in a transaction with its offsets. Call `initTransactions()` first. A slow batch comes again one by one, and a slow record gets 60 s. |
| `onPartitions(listener)` | Reports rebalances. `assigned` runs once the former owner can commit no more. |
| `rewind(time)` | Reads again from then, under the present policy. |

`auto.offset.reset` says only where a new group begins, which is one with no offset in any of its topics. A partition or topic that it gains later is read from its first record, and so is the retry topic, or a topic that was deleted and made again.
Expired records are passed over with an error, unless it is `none`.
If brokers have lost records, that is audited and the partition stops until you rewind or reset the offsets. A position past the end with no leader epoch waits, since the leader may be out of date.
A busy consumer commits four times a second, and a crash repeats what came since. A dead member's partitions move after 6 s, and a fenced one rejoins without its `group.instance.id`. `ended()` fails only on an `Error`, an interrupt, or a rival with its transactional id.

`startSealedBatches` is the same for a handler that blocks, as with a JDBC batch. `open` checks the record again, and outside a `subZone` it has the batch divided at its first write. The number of records counts as no member's data.

| Work | Is over when |
| --- | --- |
| A task, timer, thread, stage, listener or gRPC call | It has ended or is cancelled |
| An item in a concurrent queue | Its taker's zone has ended, and its sends are stored. A taker in no zone must enter one, and then come back or end. |

A value in a field or another collection is not work, so return a stage to wait for it. Nor is a borrowed object that goes back to its pool.
Detach what adds a new object to a pool, and any work that should outlive its input. It keeps its label, and a crash loses it:

Work that does not end is logged every 30 s. The consumer goes at most 10,000 calls ahead of it, and none with transactions or keyed state. Closing waits up to 40 s.
The input comes again if a pool drops its work or a task's send fails, so close the consumer before its pools and producers. Only the handler or its stage can report a task's other failures.
A call with keyed state or `transactions` waits for an earlier call's own transaction, and so cannot commit it.

- Each record counts once, since a handler's writes commit with its offset. Its outputs are in that commit only with `transactions`, and are otherwise stored first.
- With transactions or dead letters a handler can undo its writes by throwing, so they get its final label.
- Other writers wait for a handler that has written, for up to 10 s.
- A write is refused once another instance has taken the state over, or if its zone read a stale value. A key that another writer has changed since the state was read must be read again by the zone that writes it. A state that only reads shows the time of its opening.
- If the changelog is under `subjects`, an erased member's key has no value and takes none, and a later write to the state removes it from the changelog. Any other state keeps and serves her values.
- A cut-off leader reports an old end, so opening writes an aborted record, `pmesh.probe`, and fails while the partition takes no writes.

A key with no record reads as public, so use `pmesh kafka create TOPIC --changelog`. `state` refuses a topic whose source its service may not have, or that expires, is compacted without the policy saying so, or has lost records.

An offset's metadata is `pm1/`, a hash of the cluster's id in 8 hex digits, a slash and the topic's id. An offset with any other is taken as it is.

## Spring

- A `forward:` route, or a filter that changes the path for a handler, adds the sources of the new path.
- A `WebSession`'s attribute keeps the labels of all requests that set it.
- A response cannot be declassified as it is written. Call other services inside `declassify` instead.
- A request's body or a slow reader holds one of Tomcat's threads while it waits.
- WebSockets, trailers and `PreserveHostHeader` do not work, and a query with a character that a URI may not have gets 400.

| Route | Covers |
| --- | --- |
| `scheduled` | `@Scheduled` methods, unless reactive, and Quartz. Its jobs, and code that looks them up, also have the labels of all who scheduled any. |
| `listener` | RabbitMQ's deliveries. List the broker as a socket. Its clients' whole processes gain all that it was sent. A labelled message waits while the service has no lease or may not have it. |

A container's `stop()` waits for its listeners up to `shutdownTimeout`, unless one of them calls it. A batch has at most `max.poll.records` records.
An `Error` ends a consumer until `start()`. Containers cannot pause. `NewTopic` beans create nothing on the mesh's brokers, unless you give `KafkaAdmin` credentials.

## The SQL guard

An error that can depend on a whole row, as a broken constraint does, touches all columns. A foreign key adds the tables that it ties.

A deadlock, a failure to serialize, a busy lock and a write's timeout tell of other transactions. So they carry the high-water label and the *lock label* of each table that the transaction used. If that is blocked, the caller gets a refusal (`CONTENDED`), so that it tries again.
Locking and serializable reads raise the lock label, as do the later statements of a transaction that has locked or written there.
It includes the high-water labels of the other tables in such a statement.
Only conflicts and `SKIP LOCKED` carry it, and only a correction lowers it. Advisory locks share one, which their results carry and which never falls.

A range joins those that match its first key column, if that is an integer or lists texts or UUIDs, and otherwise all. A key with a generated column counts as none.

A request that stores an email and then an outbox row gives that row the email's category. The statement's own rows do not take that label, so write such rows in one statement or batch.
They do take it at the transaction's end if the zone has since read such data, or is an inner zone.

If **the table takes the label**, every read carries it until it is corrected. To avoid that, give the write a key range. Nothing happens if the table's source covers the label. The write is blocked if the table could then no longer hold one of its rows.

| Write | What takes the label |
| --- | --- |
| `UPDATE`, `DELETE`, or a conditional upsert | The rows in its key range, which are locked. Without one, or if a row there breaks a `NOT VALID` constraint, the table |
| A change of key that reads other data | The table |
| An insert whose keys come from a query, or that may meet another unique index | The keys that it could have taken. If the guard cannot list them, all free keys, even after a rollback. None if they come from a sequence or a random UUID |

Once many free keys are labelled, that table's open transactions above `READ COMMITTED` can fail with `40001`.

Each table that a trigger names counts with its high-water label. Triggers may be SQL, PL/pgSQL, `moddatetime` or `tsvector_update_trigger`.

Triggers have the search path `public`, need grants for views, and see `pmesh_label`. Raising a label fires none.

Write to a table with purposes last, or commit in the declassified zone that wrote it.
The connection keeps those keys in memory. An update's count is a read, so the rows that one transaction changes get each other's labels. Upserts and auto-commit batches keep them apart.

A parameter, a setting, a prepared text with a literal, an alias in a heading, and a result with its metadata keep the label of the zone that made them, also if another zone uses them. Such values from no zone are refused. The text of a pool's cached statement is the own of each zone that asks the pool for it.
Code in no zone may run queries of no table, and end a transaction under the labels of all zones that used it.

Leaving a row out must not put another in. So a table is read whole, and may block, unless it reaches the result through:

- inner joins, the kept side of an outer join, `UNION`, `INTERSECT` or the first part of `EXCEPT`
- `EXISTS`, `IN` or `ANY` under `AND` and `OR`, in `WHERE` or an inner join's `ON`
- views, `WITH` queries or subqueries in `FROM`

On that way only the outermost `SELECT` may have an aggregate, window, limit or function of your own. None may have `DISTINCT ON`, or a `HAVING` other than a least `count`.
A locking query must read one table, with no subquery.
A missing row can give a secret away. So the result still carries the label of each write that removed or hid a visible row, less the policy's `opt_outs`, and of each update that did not fix the first key column.

| With `opt_outs: [no_ads]`, a row that was | For ads |
| --- | --- |
| Inserted under `religion` | Is left out |
| That, and then upserted in public | Blocks: without the secret insert, ads would see it |
| Public, then updated under `no_ads` | Is left out, which ads can notice |
| Public, then updated under `religion` | Blocks: such updates could hide all but the Quakers |
| Inserted at a free key that has `religion` | Blocks, unless all free keys have it from sources, and the insert's zone had no more than the table's own |

One that has diverged gets `57P03` until it is rebuilt. Its `cluster_name` must be its `application_name` at the primary. Several may share a pool.

| In auto-commit mode | Round trips |
| --- | --- |
| A query, a write of one key, or a batch of up to 4,000 | Mostly 1 |
| Other writes and batches | 3 or 4 |
| `MERGE`, a cascade, a trigger that looks beyond its row | About 7 |
| Labelling rows left alone, or free keys | 1 to 9 more |

A write that waits 50 ms for a row, or a batch that waits 600 ms, runs again in a transaction, which can leave a gap in a sequence. A table's first write of a stricter label calls the control plane.

A batch is atomic, so `BEGIN` may only come first, and `COMMIT` or `ROLLBACK` last. It locks rows in their order. It is fastest as a prepared write of one key for each entry, with no subquery or generated keys. Each 4,000 entries then run as one statement, if they hold under 4 MB and each parameter keeps one type: a number, boolean, text, bytes, UUID, date, timestamp or JSON.
Its entries stand or fall together, so each row gets the categories of all. But in such a write, an entry has only the members of the zone that added it and of the one that runs the batch. So give each member's entry a zone of its own:

- A transaction whose batch ran one by one, with keys over 250 characters, cannot commit once the zone's label has risen (`54000`).

## Consent in SQL

So are those of an outer join or negated subquery that `=` ties to the same member.
They are also left out under any other negation, and inside a subquery that sums up, ranks or limits, if nothing else in the statement could name them. The answer is then that of a database without their rows. That needs all of these:

- Each table that it reads is under `subjects`, with a column or `none`, and is not the one that it writes.
- It has no rows from `VALUES`, an inner `SELECT` of no table, or a function in `FROM`. A series of times with an `interval` as its step is fine, as is `unnest` of a column.
- That scan's member column is compared only with member columns, also through subqueries and set operations of up to 16 arms. It may be listed, counted, grouped and sorted by. So `liked NOT IN (SELECT member FROM orders)` is blocked, as are `member % 10 = 0` and `max(member)` in such a scan.
- It locks no rows, does not list members for that scan, and meets no marked row there, nor one with no member.

A query for just such a member is blocked. So is any other statement or error that could involve her, such as an `UPDATE` that lists no members.
Rows with no member, and marked ones, could be anybody's. While every member consents they pass, as a batch, except into a table that needs consent itself.
Otherwise they are left out, and the statement gets a warning. The audit counts that each time, and records an `OMISSION` once for each table and reader between two choices.
A copy in which all rows are marked, as one made with a window function, is blocked instead.
An open result loses her remaining rows and groups when she withdraws. If she may be in a row with others, it ends with `40001`, unless that is a total of over eight.
With `DISTINCT`, a window, a set operation or such a subquery, the withdrawal of any member whom the server was told to admit ends it.

| Statement | Its server is told of |
| --- | --- |
| It bounds each table's member column: by a list, by `= ANY` of integers or UUIDs, or by an interval of integers from 0 up that is shorter than the list of withdrawals and than four million | Those members |
| Plain rows | Nobody at first. It runs again without those whom it met and who refuse |
| Another query, if few rows meet its tables' conditions of `=`, `IN` or an interval | Their members, whom the guard asks for first. That takes a round trip, and up to four in a transaction |
| Any other, or a copy | All choices: a bit for each member if ids are integers in a row, so 7.5 MB for 60 million, and else 24 bytes for each who has withdrawn |

Few is one row for each 64 bytes of all choices, up to two million, and at least 20,000 for a result that a withdrawal would end. A query that locks, is serializable or runs on a standby never asks first, nor do the next seven runs of one that found too many.
Other readers get all rows. Their zone learns whose those are if the statement lists the members, or returns plain rows without a fetch size.
No write gives an erased member a row. Once anybody is erased, one that computes its member or fires a trigger takes about four more round trips.
An erasure waits up to 20 s for open writes. It is one transaction, with cascades and triggers. It fails if another's row refers to hers with no cascade. Tombstones of earlier deletes whose key does not start with her id keep its hash until `pmesh sql prune`.

## SqlClient

- A key's rows are written in the order of `send`, one in each statement. A key is an integer, text, a UUID or bytes.
- It runs two statements at once, on the pool. Batches that wait then share a statement, whatever their categories, so a slow database gets fewer and larger writes.
  Under a guard that needs an insert or upsert with no subquery, `WHERE` or `DO NOTHING`. With any other statement, each batch runs by itself.
- Where dozens of writers share a table and none waits for each batch, use `newWriter(sql, period, writers)`, with 100 to 200 ms. It starts statements once a period, with at most 8,000 rows among all the writers' (64 to 4,000 each). After a lost connection it waits up to 60 ms for each writer, and at most 5 s.
- A row has its batch's categories, and the members of the zones that added and sent it. Unless the statement is a write of one key, it has those of its whole batch.
- A batch that fails may be written in part. A block or a bad row fails its own batch alone. A lost connection also fails all that wait. A guarded writer then starts nothing for a second, after which the lost statement can overwrite no later row.
- A batch has no time limit, but for the client's `timeout` in the queue of its pool. Up to 10,000 may wait.
- If its consumer goes back or loses the partition, a batch that still waits fails with `57014`, so that it overwrites no later owner's rows.

Statements that take one round trip are pipelined, on one connection for reads and two for writes. Waiting inserts and upserts share a commit.
A client that gets 5,000 reads done in a second may open one more, and up to 32 for writes that share no commit, at one for every 25 a second.
All else gets the same results from a pool of `poolSize` (4), as does a statement that is new, blocked, or has waited 50 ms for a lock.
Booleans, numbers, strings, `byte[]`, `UUID`, `LocalDate`, `LocalDateTime` and `OffsetDateTime` are pipelined. The last comes back in UTC. Any other column comes back as a string. To write one, cast a string: `?::jsonb`.
Other values take the pool, under the label that the zone has by then.
Nothing is pipelined behind PgBouncer, above `READ COMMITTED`, or with a setting such as `sslkey`, and the log says why. A service's own Vert.x must be version 5.2.
Each connection keeps 1,024 statements prepared. Any other costs one more round trip, during which queries behind it go ahead.

During a failover, reads and unsent writes wait for the new primary. In overload the newest statements go first, so that some are on time.

With three copies, a lookup that has waited 6 ms is repeated on a standby, and the first answer counts. The wait grows while the primary still wins over a fifth of these races.

- A standby's answer shows every write that was acknowledged before the call, and none that the primary does not show yet. Finding that out takes no second round trip, and no word from the primary.
- It needs both standbys. Only the primary answers for a row that is missing, or newer than about 0.3 s or than its oldest open transaction.
- With no guard, a lookup is `SELECT columns FROM table WHERE key = ?` on a unique column of a table that none inherits from, and the row must be a second old.
  A client whose `synchronous_commit` is below `on` asks no standby. Other clients' lookups may miss its latest writes.

A client raises its source's login timeout to at least 10 s. It keeps one connection to each standby until it has been idle for a minute. It also learns of a new primary over those.
A write that the server ends as late is piped again, and so, twice, is one that meets a lock. A failover needs none of the pool's connections.

## SQL analysis

The caller's text never reaches the database. It is printed again, with every name qualified and `*` and views spelled out. So a whole row has the type `record`, and cannot be cast to its table's.

Unlike the guard, it does not judge defaults, checks and types, takes a materialized view for a view, and refuses writes with triggers or cascades, and views whose tables were renamed.

The value must have no type, or one of the key's kind. A time must be in figures, unlike `'today'`. An interval of texts or enum values does not carry over a join.

An unknown function in a default stops writes to its table and reads of its column. Anywhere else it stops every use, of all tables if it was added to a built-in type or to `pg_catalog`. Enrolment and `pmesh doctor` list such tables.

The database remembers the functions with which a migration filled a column. So here `x` stays refused until the policy names `peek`:

```sql
ALTER TABLE orders ADD x text DEFAULT peek(1);
ALTER TABLE orders ALTER x DROP DEFAULT;
```

The defaults that a table with rows has at its enrolment count too, until `sources` lists their column. For a column that anything else filled
before enrolment, or under release 0.1, list the sources of all that was read.

Such a query may call only listed or immutable built-in functions, and sees no statistics, sizes, row counts, `attmissingval` or other sessions. The guard's own column and schema are hidden, and so are other clients' own tables.

## The query engine

For a plain client, a result's label ends at delivery. Its writes and locking queries, and their commits, carry its required entry in `sources`, and all that it was ever sent unless it is `stateless`.

Errors and plans have their tables' high-water labels. A write's count has its columns' sources, so a client may write only columns that it may read.

Each execution and each 64 KB of rows is checked, and a query that becomes forbidden is cancelled. A plain client that has stopped reading is cut off, so that it cannot delay the fence.
The kernel ends a node that freezes past its lease while writing to one.

Only their maker finds them listed. Another client can read one by its name, and gets the label that the maker had. The names of all other tables and columns have no label, so put no member's data in them.

  Its rows may refer to later ones, as far as they fit into 256 MB or a sixteenth of the heap, at 64 bytes a value and three a character.

- A node answers 57P03 until it has reached its database once.

| What | Limit |
| --- | --- |
| Sessions; open transactions (`--connections`) | 500; 16 |
| A client's message, or a row of `COPY` | 8 MB |
| A session's prepared statements; its portals | 1,000, of 16 MB together; 16 |
| Those three for all sessions | A quarter of the heap, then 53200 |
| One fetch: the first 64 rows, all of `RETURNING`, or an aggregate of up to 2,000 rows | 64 MB, or an eighth of the heap divided by `--connections` |
| The keys of a write whose transaction's label rises later | Half of that, then 54000 |
| Idle in a transaction, or not reading | 5 minutes; 10 s in a write by `QueryClient.update` or `query` |
| A node's pause before a commit | 6 minutes; 10 s, for the client too, with no `BEGIN` or `RETURNING` |
| A client's machine that is silent | About 10 s |
| The heap | Half the machine's memory |

Only such small aggregates get parallel workers. A join of over 100 tables can take seconds to plan, unless the database has `join_collapse_limit = 1`.

## Trino

It may drop, alter or maintain a table only if it may read all of it. Any client may add or delete rows, so limit that with a second access control of Trino's.

| These | Have the label of |
| --- | --- |
| `$files`, `$partitions`, `$manifests`, `$entries`, a snapshot's `summary`, hidden columns such as `$path`, `EXPLAIN ANALYZE`, `ANALYZE`, `ALTER TABLE ... EXECUTE` | All columns that the table has ever had |
| `$history`, `$refs`, `$properties`, the rest of `$snapshots` | Its rows |
| `EXPLAIN`, `SHOW STATS` | The columns that they name |
| A view, and its text | The client that made it, and the sources of the view and all its columns |
| Names, types, and whether a table exists | Nothing. Put no member's data in them |

Pages have no statistics, so a client shows no progress. These are refused:

- `system.runtime`, but for `nodes`; the web interface; and spooled results
- materialized views, branches, `CALL`, `table_changes`, `add_files`, and the properties that name a location
- renaming a view or a schema, `DROP SCHEMA ... CASCADE`, and a schema or table with `.`, `/`, `*` or `$` in its name
- a write that reads a database's view
- comments and defaults from a client whose writes have a label
- session properties other than those for joins, time limits and retention

| A column that the write reads | Labels |
| --- | --- |
| Is copied: as it is, or through `CASE`, `coalesce`, comparisons, `try_cast`, `upper`, `lower`, `length`, hashes, `min`, `max` or `count` | The columns that it fills |
| Meets a decimal, a time, a nested value or anything that can fail in such an expression | The rows |
| Filters, joins, groups, sorts or partitions | The rows |
| Goes through anything else, such as arithmetic or a cast, or into a `NOT NULL` column | The rows, since it could make the write fail |
| Is in a statement with a recursive `WITH`, a table function, `MATCH_RECOGNIZE`, a sample, a name beyond ASCII or an earlier schema | The rows |

A column keeps the sources of every name that it or its table has had, and of every column that it was copied from. So when a source gains a category, its copies in the lake gain it too, if they were made under that name: after a renaming, give the old name the source as well. A source names a whole column, and no field inside one.
`policy apply` still lists all that Trino has written, to be waived. Restart Trino if it says so, since reads of databases carry that category until then.
A table that the engine did not write is blocked until `sources` lists it.
The labels go by Iceberg's UUID and field ids. The registry has them, and so has a file beside the tables, so a restore of either one lowers none. Back up the whole lake, with its folder `labels`.

While anybody refuses, rows with no id are left out too. A table keeps the rows of those who withdraw, and takes those that a client spells out.

| A copy | Is |
| --- | --- |
| With the member's column unchanged, where `=` ties all its tables to that member | Filtered by that column, with no entry. It needs one once the column gets ids from elsewhere, as from `VALUES` |
| Any other, made for a purpose that needs consent | A batch, until the next choice. List totals as `aggregates` |
| Any other, made for another purpose | Blocked for purposes that need consent |

A result under consent is a batch too, so anybody's choice about that purpose ends it. Once anybody refuses, such a client is blocked from `UPDATE`, `DELETE`, `MERGE`, `EXPLAIN` and statistics on tables of members.
`pmesh consent erase` deletes erased members' rows from each table that has such a column, and writes its files anew. **It expires all earlier snapshots of those tables.** Writes under way are refused, as is each later one with a row of hers.
It also removes the files that a failed or crashed `CREATE` or `DROP TABLE` has left. Scans leave erased members out meanwhile, for every client, so also after a restore of the lake. Run `pmesh consent erase --again` then.

Only the coordinator has an enforcer, so a frozen or lost worker holds up no tightening. Each 64 KB of a page is checked as it leaves, also when a client asks for a page again. A query that becomes forbidden is cancelled.
A client that has stopped reading is cut off, and the kernel ends a coordinator that freezes past its lease while it writes to one. A write is checked again at its commit.

Clients never get the storage's keys. In a local cluster, `pmesh doctor` fails if:

- other users can open the lake's folder, or that of the keys
- the bucket can be listed or read with no key, or the engine's key is in `AWS_ACCESS_KEY_ID`
- a node's own port shows a stranger its metrics

## Trino's cost

`TrinoBenchmark`, among the plug-in's tests, runs it beside stock Trino on the same files. Each has a coordinator and two workers of 4 GB, and all share eight cores of an AMD EPYC. Nobody is erased.

| | Stock | With the plug-in |
| --- | --- | --- |
| TPC-H at scale 1, in three rounds (`time tpch 3`) | 17.5; 19.9; 16.0 s | 16.0; 16.0; 15.2 s |
| The same, with 5% of customers withdrawn | | 14.5; 16.2; 15.5 s |
| TPC-DS at scale 1, queries 1 to 29, in one round | 36.2 s | 35.5 s, and 37.3 s under consent |
| Analysing a join of 20 tables: the median of three runs, the first cold (`joins`) | 51; 23; 18 ms | 22.5; 3.3; 3.0 ms more |
| Of 100 tables | 63; 44; 36 ms | 9.5; 8.2; 8.9 ms more |

The plug-in cannot be faster than stock, so its cost in TPC-H is lost in the rounds' noise. The joins draw from 1,000 tables, under a policy that lists 25,000.
At scale 1, the 22 queries of TPC-H and 102 of TPC-DS's 103 give stock's answers, also under consent, and a forbidden client is blocked on just those that name a marked column (`time tpch 0`). TPC-DS's query 30 was not compared.

## Redis

Each keyspace is a store, with its own source and store-wide labels. Under `subjects`, `key` is the part after the keyspace, up to the next colon and without a hash tag's braces. `part3` to `part5` are the later ones.
In a keyspace with no entry, a key is of its writers' members.

`SET`, `SETEX` and `MSET` replace a key's label. Any other write first reads its keys, or their absence, so that their labels only rise. If that read is blocked, nothing has changed.
`DEL` removes a key whatever its label, and then its count is read, which can be blocked. A key that a plain client wrote is blocked until it is replaced or deleted, so start with an empty server or new keyspaces.
A denial is a `FlowException`. With Lettuce, and for a reply in a Jedis pipeline, it is the cause of that command's error, and `FlowException.behind` finds it.
A transaction stays in the client until `EXEC`. Its writes have the labels of the zone at that moment and of the watched keys, and a denial fails all of it.
If a `SET` in it fails, so do its later changes of that key.

| For | These work |
| --- | --- |
| Strings | `GET` `MGET` `SET` `SETEX` `PSETEX` `SETNX` `MSET` `MSETNX` `GETSET` `GETDEL` `GETEX` `STRLEN` `GETRANGE` `SETRANGE` `APPEND`, and the counters |
| Keys | `DEL` `UNLINK` `EXISTS` `TOUCH` `TYPE` `RENAME` `RENAMENX` `COPY` `KEYS` `SCAN`, and those that set or read a time to live |
| Hashes, lists, sets, sorted sets | All of Redis 7.0's, except those that block, `LMPOP` and `ZMPOP`. Also `GEOADD` `GEODIST` `GEOSEARCH` |
| Connections | `MULTI` `EXEC` `DISCARD` `WATCH` `UNWATCH` `AUTH` `SELECT` `PING` `TIME` `WAIT` `INFO` `CLIENT SETNAME` |

Any other is refused by name, among them scripts, Pub/Sub, streams, bitmaps, `SORT`, `DBSIZE` and `FLUSHDB`. So is a command with over 7,900 arguments, except `MGET`, `MSET` and `DEL`. A transaction takes only commands with keys.
A connection fails with the cause and the cure for a server before 7.0, for Redis Cluster, and for a user who may not run scripts. Sentinel and client-side caching are not supported. Connections speak RESP2, and Jedis's may not be set to RESP3.

The doctor fails for access with no password, for a user other than its own who may run `MONITOR`, `SLOWLOG` or `PSYNC` beside reading, and for keys with no sound label. It names the replicas, which you examine in the same way.
`erase` scans every database, and deletes the keys of all who are erased. It fails for a server of the policy's that it was not given or cannot reach, and for keys of unknown members. `consent show` counts no keys, and says so.

- A write that was checked before an erasure, and sent after its scan, leaves a key that is blocked. The next erasure deletes it.
- Lettuce's command listeners and traces see the guard's own commands, and no replies.
- A plain client's change goes unseen if it leaves a collection's size as it was. So does its `SETRANGE` inside a string of over 32 bytes that `APPEND` or `SETRANGE` also changes. Listings show its keys' names.
- While the server's memory is full, a read of a collection can fail with `OOM` if a write follows it on its connection. After one such error, the connection's next reads work.
- Lettuce's `requestQueueSize` does not count the commands that wait for a script's reply.
- `SCAN`'s cursors, and that a key was evicted, tell of how full the whole server is, with no label for that.
- A collection has one label for all its elements. One that many members share is a batch.
- `APPEND`, `SETRANGE`, `STRLEN` and `GETRANGE` take time by the whole string's size.

## S3

The label goes ahead of the body, so **read an upload's data before you begin it.** If to read the body raises the zone, the upload is blocked and nothing is stored. A file is sent again under its own label.
The asynchronous client copies a body of bytes at the call, so that its caller may read on.

| Operation | Rule |
| --- | --- |
| A copy | It reads the source's label into the zone first |
| A conditional put, copy or completion | It reads the key's label, or that of its absence, first |
| An upload in parts | It has the label of the zone that began it, and a part that holds more is blocked. Any process may add parts, with the id that `createMultipartUpload` gave |
| An ACL or grant that lets in others than the owners | It is blocked unless the object is public and no member's |
| A version's delete, by a zone with a category | It is blocked if it would bring back an older version that lacks that category. Delete the older first |
| `createBucket`, `putBucketVersioning`, `listBuckets` | Only from a public zone, and with no such ACL |

`headBucket`, `deleteBucket`, `getBucketLocation` and `getBucketVersioning` work too. Any other operation is refused by name, among them those for tags, ACLs and policies.
So are conditional deletes, appends, keys with `..` as a part, and requests that bring their own headers, plugins or endpoint. An instance on trial uses the stock client.

`erase` lists each bucket of the policy's, and deletes every version, marker and unfinished upload of all who are erased. Unless keys name the members, it also asks for each version's metadata.
It fails for a bucket that it was not given or cannot reach, and for objects of unknown members. Unless keys name the members, those include each object under a customer's key (SSE-C). It does not know of a bucket that has left the policy, so empty that first. `consent show` counts no objects, and says so.

- SeaweedFS keeps no metadata for a key that ends in `/`, so a read of one is blocked.
- The SDK's interceptors see replies before they are checked, so give a builder none that keeps or logs them.
- The label for a failed or conditional request comes from a second request. A write between the two can change it.
- A listing's marker for its next page can be an erased member's key, until the erasure has deleted that.

## The sidecar

The token comes in the header `pmesh-token`, and ends with its request. Pass it on in HTTP, gRPC or Kafka. Replies need none. An ended or unknown token, and a stream that outlives its request, stand for the whole program.
A delivery is blocked if it would complete a forbidden combination with what the program, or that request, already has.
Delivery is fenced as at any plain exit. A service that holds what it may no longer have sends nothing until it is emptied.
Unless it is stateless, each category's first delivery needs the roots and two seconds, and it cannot send if its purpose needs consent.

A refusal closes the connection, and a record with no valid label stops its partition.
A commit has the labels of the requests that wrote in it. Repeat a transaction that fails as abortable: its label rose, or its sidecar restarted. Streams does so by itself. Writes always wait for all copies, whatever `acks` says.
A search by time finds only permitted records, and a topic that the brokers keep from the service looks empty. Forbidden offset metadata arrives empty, and so does the data of an assignor that is not Kafka's own.

An idempotent producer's batch fails whole too if an earlier try of it may be stored with other records left out: after a lost answer, or among its first five after a sidecar's restart.

It prints the variables, with ports from 7600. Each broker has the Kafka port on 127.128.0.0 plus its id. Keep the key from the program.

The roots keep a stateless program's categories for its next sidecar, which takes their members for unknown. So `pmesh sidecar` needs the roots at its start and for each category's first delivery.
A run is the life of the process `--pid`. With `--uid` it is the life of the pod, or on a plain host lasts until a sidecar starts while that user runs nothing. Raising `emptied` while no sidecar runs ends it too. A sidecar also takes over the runs of its processes' ancestors, descendants and user. It refuses a stateless program that `pmesh run --sidecar` started.
After a restore of the roots, a stateless program that is running when its sidecar starts counts as holding all that it may, until the service is `emptied`.

- After about a million runs of one stateless service, each new one starts with the label of earlier ones, until the service is `emptied`.
- Restart a program when you give it another service's sidecar, or when the process that `--pid` named has ended.
- WebSockets, HTTP trailers, share groups, the `streams` protocol and most Kafka admin requests do not pass.
- A request with over 100 headers gets a 400, and so does a target with `[` in its path or a `%` that starts no escape.
- HTTP headers have at most 64 KB, and the program's request headers must be ASCII. An upload may pause for a minute. A gRPC message has at most 64 MB and its metadata 1 MB, and a content subtype such as `+json` is dropped.
- It serves 2,000 HTTP requests at once, and more wait. The program sees within seconds that a caller has closed, even only its sending side, and then has a minute to answer or use the token.
- An idempotent producer's batch must fit its topic with its labels, packed. Java's client splits one that does not, and librdkafka fails it.
- A connection that the program has closed is not used again. If it closes one just as a request goes out, a `GET`, `HEAD` or `OPTIONS` is sent again, and any other gets a 502. The sidecar then keeps connections for half as long.
- Requests over 1 MB or of unknown length arrive in chunks. Answering over 16 MB before reading one gives a 502.
- The kernel ends a sidecar that freezes past its lease while it writes to its program.
- It [takes](sidecar.md#the-second-try) 140 to 165 MB, and its heap may reach 2 GB. An HTTP or gRPC hop adds 0.4 to 0.7 ms at the median, where the goal is 0.3.

## Adapters and probes

- The last two labels are *store-wide*. The roots keep them, so a restore of the store cannot lower them. To clear them, stop the writers, empty the store, and raise its entry's `emptied`.
  The first write or removal with a new category waits two seconds or four, until every reader knows, as for a peer.
  After the roots were restored or founded anew, both have every category, until `emptied` is higher than any table's or topic's was then.
- A log needs neither, nor does a store that keeps a sealed item with no value for each removal. Use `appendOnlyStore` for those, and `readLabelled` with the public label for a key that was never written.

A `ReadBatch` judges each distinct label once, reads the lease once, and sends its blocks to the audit together. Items that name their members are still judged one by one. Those that consent keeps back share one record of the audit if they have a `position()`. `admitSealed` is for items that the application gets sealed, and gives the zone none of their members.

The messages for one exit can share a hand-over, and so one transfer in flight and one timer. `widen` it for each, and begin another when a label no longer `fits`.

`takesTrials()` says whether a contract also tries the adapter on trial. By default it does, unless the adapter is for a store. `crossesToTrials()` adds calls between a trial and an enforcer.

`AdapterImportsTest` fails the build if an adapter of this project uses the enforcer's gate, a verdict or an internal package of the core. It lists the few files that still do. The SQL adapters are not on this interface.

| Probe | Answers |
| --- | --- |
| Actuator's `/actuator/health/liveness` and `/readiness`; also `/livez` and `/readyz` with `add-additional-paths`, and those groups' `additional-path` | Any caller with no enforcer, with only `UP`, `DOWN`, `OUT_OF_SERVICE` or `UNKNOWN`. No filter of yours sees the request. |
| gRPC's `grpc.health.v1.Health/Check`, if you add that service | Any caller with a `plain` certificate, with only the state. No interceptor sees the call. |

The code is 503 if Boot's `http-mapping` makes the state a failure, and else 200. A state of your own then reads `DOWN` or `UNKNOWN`.

So is the scrape, once all work of the process has a label. On the service's own port, a scrape is a request like any other, and has the meters that its caller may have.

A meter has the label of your code that names, tags or records with it. A scrape leaves out all meters of a name if its reader may not have one of them.
A gauge, function counter, function timer or callback has the label of what it reads. A `Collector` of your own that reads labelled data fails the whole scrape.

## Trials

The instance waits two seconds at most for the policy, and asks again every five. No request waits for the control plane. Up to 4,096 distinct findings wait in memory until the audit takes them.
Its log and metrics say whether it reports. `pmesh cert` issues no trial's certificate that the policy does not approve, unless you name another `--authority`. Nor do the roots give such a trial the policy.

| What | On trial |
| --- | --- |
| Requests, in Spring MVC or WebFlux | Get the sources of their paths. At the edge, a path with none is a finding. A body is not read, so it counts as having every field. |
| `RestClient`, `RestTemplate`, `WebClient` | Stay Boot's own. Between trials, the header `Pmesh-Trial` carries the categories. Addresses in `pmesh.outside` do not get it. |
| A `DataSource` | Stays your own. A statement has the sources of the tables and columns that it names. |
| Kafka's producers and listeners | Stay stock. A batch has the sources of its topics. |
| Meters and spans | Go out whole |
| Logs, files, blocking sockets | Are reported when a zone with data writes to them |
| gRPC | Carries labels between trials. To an enforcer, a trial is the plain peer `trial:NAME`, which needs a source too. |
| A declassifier | Lowers the label, with no record. One that the service may not use is a finding. |

A write that holds more than its table's or topic's sources, and so could go to fewer places, is a finding too, since an enforcer would give that label to its readers.

Restart the instances with a `service` certificate, those that are called first. With `pmesh.edge` and `server.ssl.enabled=false`, plain callers and trials go on as before. To that port a trial is the edge: it gets what the edge may have, and what it sends has the edge's sources.

Once that is acknowledged, a trial that still runs is shut out of those tables, and enforcers give it no more than any stranger. Sinks and trials keep what they got, so empty the sinks.

One record covers a process's flow for a minute. An unlisted exit's name may be data. So the audit spells out only installed commands, and words from the service's environment, arguments, system properties and Spring settings at its start. The rest reads `(unlisted)`.

## Operating PostgreSQL

Guards write nothing there that the sink does not admit, and with no sink a write of a new label fails with 55000 until the table is closed. A sink whose purpose needs consent gets only tables that `subjects` lists as `none` or `aggregates`, unless it observes.

Enrol first if a table was restored or detached. Tables, partitions and views that this release enrolled get back their settings and public grants. Roles and your own settings stay.

After a later enrolment under the same name, each table has its old high-water label. Former names are lost, so list sources under the present ones.

Enrol again after each restore. A whole dump brings open tables back closed until then. After a base backup, the first guard or vouch closes those that were closed since, or may have erased members. One table's dump does not, so its old clients see erased members meanwhile.
Before you restore one table, drop the views and foreign keys that refer to it. `before_dump` records migrations that nothing has met, so call it under `BYPASSRLS` too.
A dump has every row, or fails. It fails if you have forced a table's row security on its owner, as it would without the mesh.

- A table whose triggers were disabled is read under its high-water label. If no label was declared for it meanwhile, its columns need that vouch too. If one was, other operators are turned away until they are on again.

- After any change to a table, each guard's first transaction there may have to run again.
- That vouch is also due for a new column whose default is no constant, as `now()`, or was changed since it filled the rows. Flyway and Liquibase under the starter need none, unless they change it in the same transaction with no declared label.

- Errors lack the detail that quotes the row.

Existing rows get their table's label from `sources`, or else are blocked. It skips Flyway's and Liquibase's tables, and any that cannot gain a column. Nothing is enrolled while a source names nothing.

A row that is deleted or gets another key leaves its label in a tombstone.
In Java, use `Loader`. For a bulk load, `raise` each table's label to cover its new rows, and `COPY` each row with its own `StoredLabel.text(label)`.

Everybody may call a new function until you `REVOKE ALL ON FUNCTION ... FROM PUBLIC`. Views become `security_invoker`, or on PostgreSQL 14 get the owner `pmesh_views`.

A table counts as captured if it is in a publication. All do if the database has a slot with another plug-in than `pgoutput`.
A guard's write there is blocked unless the sink admits its label, all that the table has held, and the sources of all published columns. So leave sensitive columns out of the publication. A row filter counts as all columns.
The commit is checked too, with the label of the decision to commit.
A sink whose purposes need consent gets only tables that are nobody's. With no sink, such a write fails with 55000, unless all of that is public.
PostgreSQL deletes from a published table only if it has a key or `REPLICA IDENTITY FULL`. So under `FOR ALL TABLES`, an erasure fails at each copy that has neither.
Guards of a server with `wal_level = logical` look for publications and slots once a second while they write, so make those before you start a reader. They do not see a slot on a standby.
Labels end at the sink: give the service that reads the slot those categories in `sources`. A reader's first snapshot is a read with no guard, and operators' writes are not checked.

No change takes a label off data. A transaction that spans one may have to run again.

- A new or renamed column is refused until `sources` lists it, if only as `table.column: []`. A new one's `SET DEFAULT` needs a command of its own.
- Renamed or retyped tables and columns keep their sources. If the new name has others, the old needs them too.
- A view cannot be renamed or moved, nor a column filled from others by `USING` or `DROP EXPRESSION`. Make a new one. Without event triggers, guards refuse the result instead.
- After a change of the primary key, reads carry all the table's tombstones until corrected. They carry its high-water label after `TRUNCATE`, or if the key gains a column or is replaced in two commands.
- A dropped table's labels are kept, in case its rows return.

So writers commit a random *token* every 5 s, which the control plane keeps with each table's high-water label. A guard finds one of these after a restart:

- **Nothing was lost,** as after a clean restart, the keepers' failover, or a crash with a witness or through which the only synchronous standby ran. Rows keep their labels.
- **It cannot tell,** after any other crash or promotion, or a restore of the control plane. Rows are refused until an operator vouches.
- **It went back,** as with a backup or a missing token. Rows are read under high-water labels, until corrected.
- **It was replaced,** as a former primary is. The guard tries the other addresses.
- **It is not enrolled,** as after a restore without the schema `pmesh`. Rows are refused until you enrol it under the same name.

Nobody may read an old primary after a write to the new one. So after a crash or promotion with no keepers, a server waits 4 s for all guards to hear of it, or for a silent one's reserve. So do three copies after a power cut.

Run `pg_restore`, and enrol again. A table that has lost the trigger `pmesh_bypass` counts as restored too. Until corrected, the table has the high-water label of every table that had its name. Dump with comments, or that includes all databases. The comments also keep the sources and subjects that name its former database.
To copy rows into an enrolled table, dump with `-N pmesh` and restore through `pmesh sql write`. It is then read under the labels of all rows that it has lost. If the rows are another table's, declare that table's label and sources.

Tables newer than the dump, and columns' old names, are blocked until `sources` lists them. What was renamed after the dump gets the later name's labels too, if an enrolment or a guard saw that name.

`touch PG_VERSION` in each stopped copy does the same, and makes a former primary usable. If the control plane went back too, the vouch takes those labels from the audit's counts. For what they lack, first list what each table may have held in `sources`.
A restored lone server can then pass for a failover, so say `--rolled-back` there.
Inserts, upserts and tables whose rows all have one label need no vouch. With neither option, the command only tells whether one is due.

## The schema pmesh

The column's comment is `pmesh 1` and JSON with the table's `databases`, `names`, changed `columns`, and `layout`: each column's name and whether it is generated.
The policies `pmesh_guard_only` and `pmesh_guard_too` close a table or partition. `pmesh_was_on`, `pmesh_was_forced` and `pmesh_was_off` note its own row security. `pmesh_owner`, and a prefix on its restrictive policies, let its owner pass that. `pmesh_whole` stops a partial dump of an open one.
A tombstone has the first key column, the whole key's hash, its label, and the row's former label. A hash that is 1 less marks what a rollback owes that key.
Hashes from 0 to 2,147,483,647 stand for all free keys with that first column, and the first column -8101243005423321088 for all free keys. A table's negated id has its lock label and that of its updates' choices, and as negated first columns the tables that have chosen its locks.
The schema `pmesh` is in format 7:

- `installation` has the database's name, and the earliest format whose guards may use it: 6. The view `state` turns away earlier releases.
- `copies` is all that format 7 adds. It has a row for each kind of write from table to table, with the columns that [link](../adapters/jdbc/src/main/java/dev/pmesh/jdbc/internal/store/Copies.java) them.
- `lease` is the end of the primary's lease, in epoch milliseconds.
- `deletes_N` have a bit for each table with deletes, and at its id plus 1,008 one for tombstones of many free keys.
- `tables.columns` is JSON with each column's former names, and `{filled_by, schema, built_in, before_enrolment, functions}` for each function that filled it. A list names a source that a copy brought in format 2, and `true` awaits `vouch --column`.
- `views` has each view's first names. There and in `tables`, `open` admits unguarded clients, and `undo` has the commands that give back its grants and settings.
- `absent` has the names, columns and high-water labels of tables that were dropped, or lost rows past the guard.
- `copied` lists tables into which an operator put labelled rows, and `brought` those whose high-water label rose without the control plane.
- `erased` has erased members' keys, and `arrivals` the tables that may have regained their rows, with the member if she is known. `last_erasure` is in epoch microseconds, `erasing` lists the tombstones that are yet to be removed, `last_removal` is the transaction that last removed some, and `tables.member_column` says where inserts are looked up.
- `tables.watcher` names a table as it was made, and its trigger. Refreshing the view `restored` closes a dump's open tables.
- `shapes` has each table's last known key, file and columns. With no event triggers, the statistics objects `wire_*` report retyped columns.
- `homecomings` stays empty. An insert there queues the trigger that raises a table's labels at a load's commit.
- `admitted` has further roles for guards, `touched` the times of `pmesh.touch()`, and `declarations` the declared labels, until a crash.

## Failover

Unless they are set, a keeper gives `commit_delay` 1 ms and `commit_siblings` 8, so that many writers share a flush.

- **The primary dies.** It is replaced at once. If it is frozen or cut off, that takes 0.4 s, or 1.5 s if it was busy. On SIGTERM it hands over.
- **The primary is sick:** its syncs take over 175 ms, or both its links lose packets, refuse connections or take 20 ms more than twice the usual.
  It hands over after 1 to 4 s, if both standbys are well and neither has done so in 20 s. A busy machine blames no link, and its disk only after 5 s.
- **The primary is starved:** for 4 s its host withholds 75% of its time, or 45% with under 10% idle. It hands over if both standbys lack 25 points less. One on another machine also lacks that machine's load beyond 40%.
  It first lets its statements end and a standby fetch its whole log, so it needs no rewind.
- **The primary hangs** for 5 s. It is restarted, or waited for if a copy is away.
- **A standby is lost.** Nothing waits, and `pmesh status` fails. If it is only frozen, its keeper revives it after 5 to 7 s, and a failover waits for that.
- **A copy returns, or was promoted by hand.** It catches up, or is rewound or copied, whichever is quicker. The primary keeps its log for that, for up to 10 minutes.
  With no room for a second copy, the old data goes first, once the third has every commit.
- **`max_connections` or the like is raised on the primary.** Both standbys restart with that value. It cannot be lowered again.
- **Two copies are down.** Statements fail after 1 s, and commits later. If one was the primary, or both failed within 3 s, nothing serves until all three run. But one that restarts by SIGTERM counts again at once, if the primary, or for that one its peer, has run throughout.
- **Two or three restart with no primary left.** They wait for the roots. Unless two disks are then known to be current, an operator vouches.
- **All three crash.** They choose once all run, and the roots say that two disks did not go back. Otherwise an operator vouches.

A machine is *busy* above 80% of its CPU, 10% lost to its host, or half its peak traffic.

Finish a point-in-time recovery first, on a server with no keeper. Keepers remove its settings from `postgresql.auto.conf`, with those that choose or delay a primary's log.
A backup or a moved folder is overwritten if two copies are in place, or if it is known to be behind. If two folders may each have commits that the other lacks, no primary is chosen,
and the keepers log "Choose one". Then stop the losers' keepers, move their `data` away, and start them again. For a dump, you may drop the database `pmesh` while the keepers run.

- A standby stops confirming the old primary's commits before it votes, so only one primary commits.
- The longest log of the newest term wins, and one of any two copies has each commit.
- A restarted copy counts only once it has caught up, when all three vote, or when a peer confirms its orderly stop.
- A copy is rewound only once both others have its commits.
- A guard reads only under the primary's *lease*: each answer of a standby promises 0.4 s in which no other primary commits.

At most one disk at a time may go back. A guard takes any time that the primary's clock loses off the lease, and a new guard first waits for one confirmed commit.

## What a failover costs

Lost traffic is the requests that failed or took over 250 ms, divided by the rate. Each fault came ten times, and lost no row or label.

| The primary is | Median | Worst |
| --- | --- | --- |
| Killed | 0.50 s | 0.70 s |
| Frozen | 0.80 s | 0.94 s |
| Cut off | 0.95 s | 1.40 s |
| Cut off, with no guard | 0.41 s | 0.86 s |

The first two are from `evidence/tidewell/failover.json` at 3,000 requests/s, with 25,000 tables on three machines of 8 cores. The others had 1,000 requests/s on one. All had the 0.4 s timeout.
The shard cannot fail over again until the old primary is a standby, for which it replays its log since the last checkpoint. A rewind took 2 to 17 s and a whole copy 30 to 70 s, and a first checkpoint after loading adds up to 50 s.

## The control plane

A service that is frozen or cut off holds a format back until its lease and reserve have run out. A silent control node does so until it answers, and a broker or keeper until it calls from a new build.
Name those that are gone for good in `--without`. A broker or keeper holds no lease, so it would go on serving if it came back: the roots only stop being its witness.

To restore, stop all roots and start them, one or more with `--restore roots.backup`. A disk that has all the backup's policies, choices, revocations and cells wins over it. If a new control plane was founded meanwhile, restart whatever started under it.

It needs two wardens of each cell, and the third too if they have restarted without it. `--without-audit` goes on with what the running ones have. Version numbers jump, and owners must approve whatever is looser than the backup. Before resuming, you can still restart the roots on their real folders. What the backup lacks fails closed:

- The next 256 category ids and 64 purpose ids are skipped, and data with such a category reaches only carriers. Later ids may be reused: stores refuse those labels, and enforcers that held them need a restart.
- Every database is refused until an operator vouches.
- A topic's adoption is void, so bare records stop their partition until an admin decides again.
- `--at` fails for the lost time. Audit queries are incomplete until the resume, which names the cells that it knows. Start any other's wardens first.
- If such a cell turns up after the resume, its withdrawals and peers' labels take effect only then. Leases pause while each warden that returns is read, which under consent needs all other cells too.

Revocations come back from the backup, and from each control node, broker and keeper that has them. After the resume, a store's count only if an authority in `ca.pem` has signed them.
Roots also suspend if most of their folders are empty or copies, so move them one at a time. They know a copy by its inodes, which must survive a reboot.
Only a witness notices a rolled-back volume, so restore only with `--restore`.
Roots that were told to found by mistake, and were given a policy, suspend when a root returns on its real folder. Restart all together on their real folders, or resume to keep the new control plane.
If a warden has served the new one, the real roots suspend too, and their resume takes its withdrawals.
No cold start happens on folders of both.
With no backup, run `pmesh control found` on empty roots. Running enforcers and wardens refuse the new control plane. Vouch for each database, and list categories and purposes in the order in which the old roots met them, or stored labels are not read and the audit may show wrong names.
A volume that is put back to a snapshot looks like one that lost power. So roots and stores are each other's *witness*: every second, each broker and keeper raises a count on its disk, and then at its `--roots`.
If no count is behind, everything comes back by itself, and a single store node that is behind catches up. Most brokers behind need an operator.
A database needs a vouch if two copies are behind, empty or copied, or all lack a guard's last commit. Roots that are behind a store, warden or enforcer suspend.
After a power cut they give no leases until most wardens of each cell have called, and `pmesh status` names those. If a cell is gone for good, run `pmesh policy apply current.yaml --resume --without-audit`.
That assumes the rollback which the cell might have shown: it takes members' choices from the other cells, waits out all reserves, and labels peers as a restore does.
While the roots are away, a broker starts only if all its peers serve. A database with no primary waits if two copies have restarted. They need a vouch if they had run 10 to 30 s without the roots.

This is fenced: on return, the certificate is shut out for good, and its connections have ended, though a servlet container finishes its request. Pending approvals and console sessions are dropped. Up to 1,000 can be revoked.
`--serial` is taken for a certificate that `--authority`, or your own issuer, signed directly. An authority cannot be revoked.
Suspended roots and their wardens obey it too, but the command exits with 3 until the resume.
Control nodes, and brokers and keepers with `--roots`, obey within seconds. The command itself tells a local cluster's databases that have no keepers, and other stores never obey.
It exits with 3 while one is silent, unless `--without` names it. Such a node accepts the certificate until it reaches a root.
Databases need a list signed by `--authority`, which one made by 0.2.0 cannot do. It must be the certificate's own issuer. Without it, a keeper only ends such sessions each second.
A keeper does not confirm while its server cannot reload its TLS files. Standbys also refuse a revoked server.
A database that has a list refuses every authority with none, so a later change of authority begins with `pmesh control revoke --authority NEW`. While two of one name are in use, each must sign every revocation: databases refuse all clients of an intermediate that has not.
For the same reason, a root that may have intermediates signs its first list only with `--intermediates-listed`. Run that command for each intermediate first.
Under such a root, databases confirm nothing more once a revoked certificate's authority has signed an earlier list and is lost. They still obey the other lists, so name them in `--without`.
A command first asks most of the nodes in `--control` who is revoked, so name at least three.

For N enforcers, a warden has about 1.5N renewals a term, and needs `ulimit -n` above 3N, or 6N with several cells. A mass start is the heaviest moment, so give a large fleet the wardens' addresses.

A root's folder stays under a few times a backup's size, plus 4,096 log entries or 128 MB of them, whichever is less. A root that finds an unknown format exits, and changes nothing.
A damaged snapshot counts as a lost disk, and a damaged log as a backup. If no root can read a policy, they wait for `--restore`.

- A state's approvals have a gist, and outlive a commit, once the format `approvals` is 2.

## Further limits in operation

Some rollbacks go unnoticed, and brokers that have lost every copy refuse to start. If all wardens' disks are lost between two restores of one backup, a database with categories from that time is refused.

- After about a million runs of one stateless service, each new one starts with the earlier ones' label until it is `emptied`.

- If that policy has no `consent`, apply one that has before the choices since the backup pass the audit's retention. Nothing notices their loss.
- A revocation is final. An absent node learns of it only from a root. Your own stores obey none, nor do databases with no keepers outside a local cluster.
- A keeper cannot see a failed reload of revocations if its server's log goes elsewhere. A standby with no keeper refuses revoked servers only from its next clone on.
- Former wardens that run while restored roots are suspended can take their cell back. Delete a replaced warden's folder.
- A warden whose disk is full holds up no fence. If it stops before it has room again, it is no witness to what was fenced meanwhile.
- New roots know of no peer that only the lost ones listed. The registry keeps an observed peer's label under its real name.
- PostgreSQL cannot log in a SPIFFE certificate.
- No node is replaced for syncs under 175 ms. A primary is not replaced for a slow processor, or for slow links while its machine is busy.

## Brokers

Brokers require a certificate, and deny by default. They know the adapter by the server name in its handshake, and let it use the policy's topics as `User:service`.
A stock client is `User:plain:NAME`, and may only write a topic that is being adopted. Stores and operators may do everything.
Each record has its topic's source. If some service may not have that, the brokers that pmesh starts serve the topic only to those that may, whatever client they run. The ACLs for `Service:NAME` say which, and `.kafka` is none of them.
Any other topic is open to code that poses as the adapter, so give a sensitive one a source.

- **With two brokers or more, it also needs two replicas and `min.insync.replicas=2`,** or an acknowledged record may be on one disk. Both default to 1. Three replicas let writes go on while a broker is away.
  Brokers that are down count too, except with brokers before Kafka 4.0 or a client before 4.1.
- A send to any other topic is refused, with the cure, and `pmesh doctor` fails. A service that only observes logs that instead.
  The adapter looks once a minute, which takes `DESCRIBE_CONFIGS`. With `--command-config`, `pmesh kafka create` sets all this, with up to three replicas. Give topics their second replica when you add a second broker.

It also reports unmarked compaction, topics that could lose records, and `allow.everyone.if.no.acl.found` with no ACL on the cluster. Brokers hide that setting's value, so remove it if it is false. It needs `DESCRIBE` on the cluster and `DESCRIBE_CONFIGS` on the topics. Kafka hides `super.users`, so try a certificate with `--as DIR`.

An output that is too large or invalid stops only its own consumer: raise `max.request.size` and `max.message.bytes` or mend the handler, and restart it.

Decisions are stored under the topic's id (format 1), so a topic that is made again has none.

The broker edits Kafka's classes for this, and starts with any 4.4.x in which each edit finds its place. Only 4.4.0 is tested.
Copy or restore `journal/` and `logs/` together, since `logs/` alone is complete only after SIGTERM. Stop that way before giving it to an earlier release or unmodified Kafka. A broker whose disk is full or fails stops, also while it recovers, and cuts nothing.
After a crash of all, the copy leads that has the most undamaged records.

Nodes fence one that most no longer hear, and its partitions get other leaders. A mistaken fence costs time and no record. A minority serves nobody after 5 s.

| Failure | Noticed after | Sends wait |
| --- | --- | --- |
| A crash | No delay | 0.3 to 0.7 s |
| Frozen or cut off | 0.3 to 2 s | Usually 0.4 to 0.7 s |
| A slow disk | 0.8 s | 1 s |
| A slow or lossy link | 2 to 6 s | Up to 1 s each |
| Its host withholds a quarter more of its CPU than others do | 2 s | Twice the usual until then |
| A follower falls behind, or a disk hangs while another node is unwell | 5 s | 4 to 7 s or more |

A slow broker [stands aside](starved-brokers.md) only while all others are well and in sync, and new records are then sure of only two disks. One that returns takes its partitions back gradually, so to move a leader, reorder its replicas.
After a crash of all three, 5,000 partitions took records again in [17 to 19 s](brokers-recovery.md). Allow three open files and two memory maps for each segment of 64 MB.
The adapter's clients leave a fenced broker at once, and a new one waits about a second for it. Wrap a stock client in `SilentBrokers.leftBy` for the same.

Four nodes survive the loss of one, and five that of two, though a partition still needs two of its copies. A node does not start if its list lacks a broker, or gains several at once.

A send takes a round trip to its leader, one between brokers, and a sync, so keep brokers near each other. Busy ones copy once a beat of 4 ms, and producers linger for 1 ms with one request in flight.
On loopback, at 22,000 events a second on 8 cores, the median was 8.5 to 10.5 ms and the p99 26 to 39 (`kafka.EmitWaits 24 30 22000 35 25`).
`-Dpmesh.brokerPace=7` with `linger.ms=2` saved a fifth of the brokers' CPU, and added 2 to 3 ms.
A busy broker logs `Mean waits in ms`. A write is `held` for the other brokers' rounds, `fetching` is the network and the leader, `syncing` is this broker's disk, and the rest is its CPU.

So with one node of three gone, a second that crashes waits for it. One that stops on SIGTERM serves again at once, if its peer has run on. Its `logs/count` and `logs/farewell` have a keeper's format.
A node keeps `logs/new-disk` until it has caught up. A record may be on only two disks, so with two such nodes the log says `nodes [0, 1] have lost their disks`, and brokers wait.
Stop those nodes and give one its disk back, or delete the files to go on without the records that only they had. If you only moved stopped nodes' folders, deleting them loses nothing.

After a day down, retention takes a day to catch up, unless you write the present time into a stopped node's file. A node with no such file takes its peers' time, and expires nothing until one has answered. Groups keep their offsets until you delete them. Idle producers and transactional ids expire by the same clock.

## Earlier copies and the audit

The list follows all recorded flows. Labels do not name sources, so it has every store written under a label that could hold the data, and also adopted topics, corrected tables, and each table for which a write past the guard was declared. One declaration of over 20 tables is a gap.
The records have a gap where an enforcer died or the control plane was restored. If the data could have passed there, the list has every store that the policy ever allowed it into.
`--unrecorded` waives those, and spares the services that only a gap names. A gap stays, so close enforcers when their process stops.
A first source for a route or peer needs nothing, nor does one for a store that was never allowed as a destination.
A column added since enrolment, once a guard has used its table, needs only `--unrecorded`, and only with several databases. So does, if there are gaps, a known view or store with no recorded flow.
Copies are made until the last enforcer has the new version, so the roots look again after the fence. If `apply` then exits with 1, the version is in force, but no later one is acknowledged until you apply again.

A waiver has `owner:NAME` as its source, and the reason as its rule. Its destination is the store, `*` (unrecorded) or, under 0.2.0, `*memory`.
A record never holds the data. A transfer that was refused because its record timed out may still have one.

`audit flows` adds up the reports that end in its span. Reports are kept like records, and can outgrow them.
A statement counts once for each table that it reads, and a copy shows as a flow between tables. `shadow_blocked` and `shadow_allowed` count what a candidate policy would have decided otherwise.

- Enforcers of an older release counted neither columns nor copies within a database.

`Enforcer.connect` waits up to 2 s to store its first report, so that a process that dies young still shows as a gap.

An enforcer sends a batch to two of its cell's three wardens, and goes on when both have synced it. If one fails or lags, it tries the third, and after 250 ms another cell.

The gRPC call `Append` carries them instead if `https.proxyHost` is set, and for an enforcer's first 5 to 10 s, so that a starting fleet gets its leases first.

- A warden that starts, with any disk or none, takes writes at once, and answers queries after copying from both others. It is ready after copying again at 5.5 s. Only then can the cell lose another disk.

- A warden copies damaged records again, and rereads a segment every five minutes to find decay.

**Retention** is 400 days (`--audit-retention-days`), by both the wall clock and the warden's running time, so a wrong clock deletes nothing early.
A record stays about a day longer, plus its warden's downtime, and a later copy counts from then. Export what must be kept longer.

## The admin API

The map shows the busiest nodes and those with most blocks, up to 36 services, 10 tables, 8 topics and 8 sinks. A click on the rest lists them. Every view names control nodes that do not answer.

- `Commit` takes `resume`, `without_audit` and `first` as `policy apply` does. It requires the version that it `replaces`. The same `id` again gives the first answer, or an error if the change differs and its text is still kept.
  After 20,000 later commits and registry writes, it gives `ABORTED`.
  Its text may be an `edit` of that version's, with `rollback_to: -1` as the change. `NOT_FOUND` then asks for the whole text. An `AdminClient` does this from its second commit on.
- `Found` tells one root, and answers `ALREADY_EXISTS` if that has a policy. `AdminClient.found` tells all, and waits until they serve.
- `Fence` streams whom a version waits for, for up to a second. Call it until `fenced` is set.
- `Shadow` has enforcers count what a candidate would change, until the next commit. A stop must quote the directory's `shadow.run`.
- `Revoke` says who has yet to obey, and `AdminClient.revoke` asks until all do.
- `Upgrade` takes one step. Call it until `done` is set, as `AdminClient.upgrade` does.
- `SetCellState` is one step of a retirement. Use `CellRetirement`, which knows when each is safe.

The timeout ends the retries, not an attempt under way. Over a slow link, allow four times what the transfer takes.

An approval or waiver is given for a change to one version. Read that version once, and send it in each retry. Any other edit or commit voids a waiver.
An approval whose reply says `lasting` outlives unrelated changes. `Approve` with `withdraw` and no change takes back all of the caller's.
A rollback is a new version with an earlier one's rules and all sources added since. It needs approval like any other. The roots keep all versions, and the newest 16 MB of their compressed texts.
A change that adds to a source makes the root search all recorded flows in `Commit`, unless that resumes, and again in `Fence`.
After 4 s, `Commit` answers `UNAVAILABLE` and goes on searching, so send the same `id` again. `Copies` previews the search, and `Waive` lets a change leave some unlabelled.
Every node serves `pmesh.v1.Registry` to services, admins and operators. It holds facts about stores, as labels that only rise and values that change by compare-and-set.
A read may accept an older, shared answer. Services cannot write keys under `kafka/`. After a restore, a key is marked as outdated until it is written again.

## Histories

The checker decides whether a run kept the promises, and imports none of the mesh's code. Every Tidewell payload carries the categories that it really came from.
Each process records what it saw in a history, which the checker holds against its own reading of the rules.

A version may be in force from when it was sent until a later one is acknowledged, give or take the clocks' skew. A destination that only observes may get anything.
Each of these counts must be zero:

| Count | Meaning |
| --- | --- |
| `forbidden` | No version has allowed a delivery or declassification. |
| `after_fence` | An acknowledged tightening or withdrawal forbade it. |
| `weakened` | A label lacks a category of its payload, or of an earlier write to its row. |
| `lost` | A consumer's group committed past an acknowledged record that it had not handled, or an offset was acknowledged twice. |
| `unaudited` | A block, declassification or observed delivery is not in the audit. |

It also counts `needless_blocks`, which every version allowed, and the `backlog` of unfinished consumers. A history that lacks more than its last entry fails every promise, since nobody can say what it held.

```java
History history = HistoryWriter.create(folder, "ranker-3");        // in each process
Findings mine = Judge.judge(folder, timeline, evidence);           // on each machine, sent on as JSON
Report report = Report.of(Findings.merge(all), topicsByConsumer, drained);
```

Row reads are compared only with the same machine's writes, of which the judge follows up to 1,048,576.

A file holds frames and then zeros. A frame is the body's length (2 bytes), its CRC-32C (4 bytes), and the body. A killed process loses at most one frame, but a power cut may lose more.
A body is a kind (1 byte) and fields. A *number* is unsigned LEB128. *Text* is a length and UTF-8. A *name* is the
position of an earlier `NAME` entry. A *set* is the gaps between ascending category positions, counted from -1, and
a zero. A *time* is the zigzag-coded difference in microseconds from the time before it. The kinds are:

0. `START`: format
1. `NAME`: text
2. `DELIVERED`: destination name, payload set, reference text, two times
3. `BLOCKED`: count, party names, touched set, audit id text, reference text, two times
4. `DECLASSIFIED`: declassifier, service and reference texts, two times
5. `DECLASSIFICATION_BLOCKED`: declassifier, service, audit id and reference texts, two times
6. `LABEL_SEEN`: origin name, payload set, label set, reference text
7. `ROW_WRITTEN`: table name, key, payload set, time
8. `ROW_READ`: table name, key, label set, time
9. `ACKNOWLEDGED`: topic name, partition, offset
10. `CONSUMED`: consumer name, partition, offset
11. `CHOSE`: member, purpose name, 1 for a grant, two times. Only in the subfolder `choices`
12. `REACHED`: member, destination name, two times

## Workloads

- `--rate` is in requests a second. `--scale` multiplies instances, partitions, members and warehouse rows, and `--seconds` squeezes the file's times.
- `--baseline` runs the same services, stores, TLS and batching with no mesh. `--allow-all` makes both sides do the same work.
- `--consent` makes `ads` and `training` opt-out. 15% and 10% of members have withdrawn before the services start, whatever their tags, and 100 more do each second, from the warm-up on.
- `--warmup` (20 s) comes before the run, and `--drain` (60 s) after it. The JIT compilers need minutes.
- `--pin` keeps each small instance on one core, which saves a sixth of its CPU on a Linux machine that runs nothing else.
- `--dir` keeps data, logs and histories.

`bench` exits with 0 if the run went as planned and kept its side's promises. Allow 200 MB an instance. Over 64 on a machine get smaller heaps and only the quick compiler.

Start from [demo.json](../workloads/demo.json). A name has up to 50 letters, digits, `_`, `.` or `-`. Unknown keys are ignored.

| Key | Holds |
| --- | --- |
| `base` | Another file, relative to this one, which this one changes: objects merge, `null` removes, and all else replaces |
| `round_trip_ms` | A delay between all processes from the warm-up on. It needs what `slow_net` does. |
| `seed`, `duration_s` | Every draw follows from the seed, on all sides alike. |
| `rate` | Points `[second, multiple]`, linear between. Arrivals are Poisson. |
| `windows` | Named `[from, to)` spans, reported apart |
| `members` | `count`, `actor_zipf`, `target_zipf`. In `hot`, a `share` of targets go to `keys` members, redrawn every `move_every_s`. `tags` are groups of exclusive `[category, share]`. |
| `policy` | `purposes`, each category's `allow`, and `declassifiers`. The purpose `carry` makes a carrier, if every category always allows it. |
| `services` | `purpose`, `instances`, and `cpu_us` of computing for each call or batch |
| `tables` | `purpose`, `bytes`, and a row's first `label` and `tags` |
| `warehouse` | Groups of `count` tables in a `pool`, each with `warehouse_rows` |
| `topics`, `sinks` | `purpose`. A topic has `bytes`, and `partitions` over all queues. A sink is a file. |
| `requests` | `name`, `weight`, `service`, `label`, `tags`, `deadline_ms`, `steps`, and optionally `from_s` and `to_s` |
| `consumers` | `name`, `topic`, `service`, `batch`, `max_wait_ms`, and each batch's `steps` |
| `queries` | Joins: `name`, `service`, `per_request`, `pool`, `widths` as `[tables, weight]`, `table_zipf`, `rows`, `steps` |

`cpu_us` buys a fixed amount of work on objects, arrays, collections and JSON, which takes that long with no agent on one kind of machine. It has the heap's barriers, like any service's code.
`bytes` is a log-normal `[median, p99]`, capped at four times the p99. Both may be up to 4 MiB for a reply and 200,000 for a row or event. Only rows that the run can touch are loaded, so indexes are smaller than real ones.

Steps run in order. Each may have a chance `p` and `n` parallel copies. An `optional` one's block or error is swallowed.

- `call` has the service `to` run `steps`, and fails with chance `fail_p`. `retry` has `max`, `backoff_ms` and `on` (`error`, `block`).
- `par` runs `steps` at once, and `declassify` runs them through the declassifier `to`.
- `read` and `write` take the row whose `key` is `actor`, `target`, `other`, `new`, or `each` actor of a batch. A write can `add` categories.
- `emit` waits for a topic's acknowledgement, and `deliver` writes to a sink.

Each entry of `timeline` has `at_s` and `op`. `tighten`, `loosen` and `bad_policy` take `rules` as `[category, purpose]`. `revoke_declassifier` takes a `name`, and `request` a `kind`.
`withdraw` takes `per_s`, `purposes`, `for_s` and `grant_after_s`, and in `already` the share of members who have withdrawn from each purpose before the run. At second 0 it covers the warm-up too.
A fault lasts `for_s` and hits a `count` or `share` of a `role`: `service:NAME`, `consumer:NAME` (or `*`), `query`, `policy`, `policy_leader`, `machine`, `region`, `store` (the primary), `queue` or `audit`.
[faults.json](../workloads/faults.json) shows all but `starve`, which is in [starved.json](../workloads/studies/starved.json).

| `op` | Does | Needs |
| --- | --- | --- |
| `kill`, `pause`, `rolling_restart`, `wipe` | Signals, and for `wipe` empties the folder | |
| `starve` | Stops it for the share `by` of its time, in random slices, about ten a second | Linux |
| `restore` | Goes back to `backup_at_s` | `pg_dump` for `"from": "dump"` |
| `rewind` | Sets a consumer back `by_s` | |
| `partition` | Cuts it `away_from` `policy` or `all` | root, `nft`, a single host |
| `slow_net` | Adds `delay_ms` and `loss` | the same, and TUN |
| `power_loss`, `disk_full` | Stops or fills the victim's own ext4 | root, loop devices |
| `slow_disk`, `clock_step` | Adds `fsync_ms`, or shifts the clock `by_s` | `cc` |

Rules and mounts end with the run. `not_injected` names any fault that could not be injected.

- `requests` that met no block are `allowed`, and are `completed` in time, `refused` or `late`. Waits count from the scheduled arrival, and are `1e999` for the last two. `cpu_us` counts every process.
- `events` are timed from the emit to the end of each consuming batch. `stores` samples one step in 16.
- `load` gives the shares of cores that were `idle`, and `withheld` by the host.
- `windows`, `routes` and `seconds` break the figures down.
- `violations` and `promises` are the checker's findings, warm-up included. `failures` says why steps failed, and `problems` what went wrong with the run.

**Capacity** is the highest rate at which 99.9% of allowed requests finish within 250 ms, with no optional step lost,
while 99% of events reach their sinks within the longest `max_wait_ms` plus 2 seconds. The **tax** is the guarded p99 over the baseline's, at 60% of the baseline's capacity.
All sides use an event loop and pipelined SQL, prefer their own machine, and shed overload, which counts as refused.

- `--from` and `--to` add turns that find each side's capacity.
- `--baseline` makes both sides baselines, to show the noise. `--peer` adds a third.
- A slower side batches more, which flatters it. `--broker-pace 10` gives all brokers a beat of 10 ms. Take only the CPU ratio from such a run.
- CPU includes the rest after a turn, so that work that is put off is not free.
- `+-` is two standard errors. It does not cover what differs between starts, so repeat the command.

In the JSON, `windows` and `peer_windows` compare the `sides`.

The peer is what a company would assemble from common libraries. Labels travel as OpenTelemetry baggage and in a text column. accumulo-access checks each transfer, with cached verdicts,
and a block goes to a replicated Kafka topic before it takes effect, so it needs a queue. Each instance switches policy by its own clock.
It has no fence and records no declassification, so the checker can find `after_fence` and `unaudited` cases. Any other violation, or an unrecorded block, fails the run. Nothing stops a service from going around it.

`T` is the run's second 0, in seconds since 1970, so leave time for the start and warm-up. Clocks must agree within 100 ms. Nodes stay until every machine has judged, or for `--linger` seconds.
A share is gzipped JSON, format 1. `bench-turns` puts each side 1,000 ports above the last. To rehearse on one machine, list addresses such as `127.0.0.2` as hosts.
`bench-rows` replays the schedule to find the rows that the run will touch. Without its file, every shard does that by itself, which takes minutes for a large fleet.
Give it the run's `--scale`, `--seconds` and `--warmup`, or `bench` refuses the file. All sides can share one.
Control nodes, brokers and databases take the first hosts if they need at most two thirds, and services share the rest. One shard in 16 holds the warehouse, and each other table spreads over a few.

`bench-merge` prints this after the result, also for the one share of a single machine. It gives the waits of every window, and the rest for the busiest or for `--window NAME`. The JSON has all windows and names under `breakdown`.

| Table | Shows | From |
| --- | --- | --- |
| Waits | Requests, emits, reads, writes, calls, events and collectors' pauses, and the round trips that the commonest request needs | One step in 16, and the JVMs' logs |
| Phases | How long half, 90% and all of the machines took to start, load and judge | |
| Machines' time | Computing, in the kernel, waiting for a disk, withheld by the host, and idle | `/proc/stat` |
| Threads | Cores running, cores' worth of waiting for one, and how often a request has each put on a core | `/proc`, at the edges of windows. A thread that ends between two is missed. |
| Shards | Waits, backends, new connections, and the reads that went to standbys | The servers' statistics, each second. A read that a standby repeats counts twice. |
| Queues, consumers, machines | The slowest by name, and the events that each consumer never reached | |

## Tests

`examples/spring/boots` runs `AdoptionTest` under each version of Spring Boot, and is no part of `./test`.
After one build, each class gets a JVM of its own that sees four cores. Jobs start longest first, while their measured cores fit the machine and it has some idle.
Those that [.ci/faults](../.ci/faults) names keep cores to spare, and under root have their own network. [Those that keep to a timetable](../.ci/faults-under-load) have half of the machine to themselves, with eight cores each.
[Jobs with no deadline](../.ci/no-deadlines) take what those leave idle. In a run of everything, control nodes, brokers and keepers start from [one archive of their classes](../.ci/share-classes).
Under root, each job also has its own System V shared memory, since a killed PostgreSQL leaves a segment behind. Otherwise remove those with `ipcrm` before there are 4,096, which is about 20 full runs.

A seed is four runs of the fence and one of the audit, in simulated time. The same code and seed give the same run, so replay a failure and read its trace up to the `checker` line.
A change to the code can change what a seed does, so keep what it found as a unit test.

| | Production code | Modelled |
| --- | --- | --- |
| Fence | `protocol.internal.lease`, `HolderClock`, `Ledger`, `Seeds`, `Memory`, `RecordedChoices`, `Policy` | Raft, roots' and wardens' folders, connections, the gate and its transfers in flight |
| Audit | `AuditWriter`, `BatchStore`, `Repair`, `RecordScan` | the disk, group commit, merging the wardens' answers |

Seeds mix pauses, suspended hosts, lost and reordered messages, one-way cuts, clock steps and drift of up to 0.98%, crashes, bad disks, restores and quick changes of policy.
One disk of the roots or of a cell is bad at a time, and a cell gets at least 12 s for repair.
The fourth run of the fence adds members' single and delayed choices, revocations, and wardens with disks. It restores a backup or rolls all roots back once, if most wardens have a later edition, and wardens may return late.
A run fails on a forbidden delivery after an acknowledgement, a lost version, a withdrawal or revocation that lapses, an audit record that is lost or missing from a complete query, or no recovery once the faults stop.
A range also fails if it never reached one of the situations in `Mark`, such as a cold start. A revocation from before a loss need only be back by the end. Erasures, a second cell, a resume without the audit, retiring a cell, retention and stored labels are left to tests against real processes.
Seeds 1 to 10,000 have no violation in 592 million steps, with 3,919 resumes after a restore and 1,288 rollbacks. They take 22 CPU-minutes. `mutants` catches all its 47 cases, the last at seed 4,185, in 46 minutes on three cores of a busy machine.

This tests the JDBC guard through its public API, on the PostgreSQL in `PMESH_POSTGRES_BIN`. Two databases differ only in secret cells. Both get the same statements, and each has a plain twin without the guard.
An answer is *open* if a service that may not see the secret gets it, or a carrier does without gaining the secret.

| Failure | Meaning |
| --- | --- |
| `DIFFERENCE` | Rows, counts, warnings or errors were open in both worlds, and differed. |
| `CANARY` | An open answer, or the text of a block, held the word that all secret texts have. |
| `UNEVEN_BLOCK` | Every eighth seed makes the same keys secret in both worlds, and there an answer was open in only one. |
| `INVERTED` | An answer from the permitted rows that sums nothing up had a row that the answer from all rows lacks. |
| `WRONG_ANSWER` | Rows, column names or counts were not the twin's. For permitted rows, the reference filters each table by its stored labels. |
| `SYNTAX_ERROR`, `NEEDLESS_ERROR` | The twin answered, and the guard failed without refusing by name. |
| `CRASH` | The guard threw an exception that its documentation does not name. |

Blocking everything does not pass. At least 35% of the restricted service's statements must be answered. Of all, 25% must be open in both worlds, 2% give different secret answers, and 0.3% omit rows.
A seed has twelve tables and about 900 statements, the same for the same code and server. It draws keys of some 30 types, schemas with triggers and views, functions from the server's catalogue,
batches, migrations, and transactions that contend at each isolation level.
It does not compare what the guard does not label: the fact of a block or omission, timeouts, requests to run again, and errors that depend on the plan or the order on disk.
A write that is blocked, fails or is secret in just one world is undone in both. One thread plays both connections, so there are no deadlocks or races inside a statement. The clock, sequences, standbys and changes of policy are left to other tests.
A million statements take about 9 minutes on three machines of 8 cores. No seed failed in a million on PostgreSQL 14.23, or in another on 18.6, but those runs predate most of this release's fixes.
Nor did one fail in 415,663 on 15, before only the last few fixes. There, four of nine ranges of 50 seeds missed the floor of 35% by up to a point, for a cause that is not known.
`mutants` does not catch all its cases, and so exits with 1. Of the 21 that last ran, it missed three, which other tests catch. [The journal](two-worlds.md#later-runs) has the seeds and the misses.
`PMESH_TEST_AS_OWNER=1` runs the JDBC tests with a password and no superuser. Those that need one then fail.
`SimulatedElectionsTest` plays the keepers' rules under 3,000 seeds.

`evidence/spec/check` needs Spin and a C compiler. It explores every order of events in eight small models: `fence.pml` for leases
and rosters, `roots.pml` for restarts and cold starts, `restores.pml` for backups, `reserve.pml` for reserves, `histories.pml` for positions, `starts.pml` for starts from old disks, `choices.pml` for the order of members' choices, and `witness.pml` for disks that go back. It then removes each part of the rules and
expects a counter-example. A ninth, `cosigners.pml`, does the same for panels.
`evidence/simulation/mutants` does the same to the production code, for the fence, choices, revocations and the audit. Only the models check these parts:

- Rule 4: a transfer registers before it reads the version.
- Rule 6: an enforcer drains before it hands back its grants.
- Rule 7: a root never resumes Raft from its disk.

Only the simulation checks clock drift, suspension, the messages between founders, a fence across a cold start, and
recovery.

## The promise check

The clients use every adapter, and also stock pools, futures, Caffeine, logs and files. Every 20 s, each process gets a new certificate.

| Promise | A violation is |
| --- | --- |
| No delivery without a check | Anything reaches a destination that no version allows for its true categories, or against its member's choice. A reader of permitted rows notices a secret update. |
| Tightening is fenced | A delivery or declassification that every usable version forbids; one between the roots' loss and their resume, after a term; a version number used twice |
| Labels never weaken | A zone, dead letter or tombstone lacks a true category. In SQL and keyed state, that is any write acknowledged earlier in the range read, even if a restore lost it. |
| Full audit | A block, declassification or choice that a client saw has no record at the end, or too weak a label |
| Refusal over leakage | Any of these while nodes are down |
| Nothing is lost | An acknowledged policy text or addition is missing, with no restore to explain it. Two records are acknowledged at one offset. |
| Outcomes are true | An addition is stored twice, in part, or despite a block or refusal. An aborted record is read, or an output committed twice. |
| Strangers get nothing | A caller with no valid certificate or label, a stock client, or the wrong service at the right address gets data |
| Allowed flows arrive | A block that no usable version explains; an acknowledged call, line or record that neither arrived nor was audited 15 s after the load; a failing record never parked; one of 35 flows absent from the last 10 s |
| Stalls end | A flow stalls for over 20 s while all that it needs is up, counting all control nodes but one, and two of three copies, as enough. A process or consumer ends unexplained. |

A version is *usable* from when the admin proposes it until the admin hears that the next is fenced. A process can freeze
between the check and the handler, so a delivery is dated by a span that must hold its last check:

| Hop | The span starts |
| --- | --- |
| Call | when the executor began the task that called the handler |
| Reply, error | when the caller began to wait for that message |
| HTTP request | before the servlet reads the body |
| Record, batch, piece of a response, row from `QueryClient` | when the handler last returned |
| Row from JDBC | before `ResultSet.next` |
| Row to a plain client | when the query was sent |
| Line of a file or log | when another process last saw the file without it |

`--faults all`, the default, overlaps five seeded series, while the policy changes about once a second and an operator vouches truthfully.
Every kind of process is killed, frozen and restarted, consumers also in the middle of a batch. Control nodes, brokers and database copies come back with old and empty disks.
Only a minority of the roots have lost disks at a time, and each must be admitted again.
The whole database is restored from a base backup or a dump, or rolled back in place.

- Freezes must outlast leases, so all runs but `blackouts` and `stores` have a term of 5 s and no reserves. `--reserves` gives them the defaults.
- A restored table's high-water label hides weaker row labels. So several runs of five minutes test more than a long one.
- Include a run with `--roots 5` or `--cells 2`, which part roots from wardens. An early acknowledgement shows only if wardens are frozen and roots are not.

| Other `--faults` | What happens | Needs |
| --- | --- | --- |
| `processes` | Kills, freezes and restarts alone | |
| `crashes` | Those, but all brokers die together, and all copies | |
| `full_disks` | Those, while wardens' disks fill | Root |
| `clocks` | Those, while services' and control nodes' wall clocks step by ten minutes | libfaketime |
| `restores` | All roots start from a backup that bans nothing | `--roots 5` or `--cells 2` |
| `nodes` | Slow syncs on the primary and a broker. A fourth broker is added, and the other three die. It takes 170 s. | strace, one machine |

These add rules of their own:

| `--faults` | What happens | Also a violation |
| --- | --- | --- |
| `outages` | One failure at a time, with its cost printed | A refusal or failure while one root or warden is dead |
| `blackouts` (235 s a round) | All control nodes are dead, then frozen, for 60 s each. A root restarts while another is dead. | A stall of over 20 s, except of the two consumers that must audit; no tightening before the third root returns |
| `stores` (230 s) | Stores restart in good order while their third is dead. Everything dies at once. Stores fail with no control plane. Nobody vouches. | A stall of over 20 s while two brokers and two copies are up |
| `upkeep` | Three roots become five. Keys are revoked while a thief uses them. | A refusal or failure; an answer to a revoked key |
| `overload` (with `--roots 5` or `--cells 2`) | For 10 s, traffic rises tenfold, with 300,000 forbidden sends a second and wardens that run an eighth of the time | A lost lease; a tenth of refusals over 0.1 s, or any outcome over 6 s; a second with no allowed call, or under 80% of the earlier rate; a failed call 2 s afterwards, or any refusal after 6 s; offering under three times what was audited |

Every process starts on that commit's build, with a primary and one standby. Under load and faults, the control nodes then move to this tree's build. The ACLs, schema and services follow, and then the brokers.
Last, the database gains a third copy. Every rule applies throughout, but stock clients must get nothing only once the brokers have moved.

The admin, the certificates and PostgreSQL's settings are this tree's from the start. `--faults all` is refused, since a restored database would need its migration again.

In [the last release's check](check-of-the-release.md), it found no leak, weaker label, lost record or missing audit record in 8.3 million transfers under 407 faults.
One of its three runs failed on stalls, after a bug that is mended since. An independent record of 345,102 deliveries under 67 faults found no leak or loss either, but one of its three runs failed on a timeout.
On a crowded machine, flows can [stall beyond their bound](bugs/stalls-under-many-faults.md). Real power cuts and partitions of many machines were tried only [on older code](promise-check.md).

- A delivery within the stated clock skew of an acknowledgement, or the one delivery for each thread that a freeze straddles.
- A late delivery to a plain client whose query was sent before the acknowledgement.
- Whether a block of a read by key, of a log line or of a transaction's output was needed, since the reader does not learn what it was.
- An audit or a broker that skips `fsync`, unless machines really lose power.
- Sub-zones and sealed values; Guava's and Spring's caches, queues and reactive streams; Log4j 2, bare sockets and child processes; a secret
  that is read between a write and its commit; rows that a write leaves alone; `opt_outs` and omission records; earlier copies of a source; plain gRPC and HTTP peers;
  routing among a service's instances; retry topics and compaction itself; declared purposes; the labels of SQL conflicts; corrections; replacing a root, retiring a cell and
  changing the authority; drifting monotonic clocks; overload of the query engine. Their modules' own tests and the simulation cover those.
- Cuts that work in one direction only.
- Steps in the clock of a broker or a database.

## The promise check on unmodified stores

```
evidence/promisecheck/check run --dir /tmp/check --stock --faults processes --seed 11 --seconds 70 --rate 100 --recovery 45
```

That runs the promise check on three brokers of Kafka 4.4.0, and a PostgreSQL 15 primary with two standbys. They have their own defaults, but for TLS, access, the settings above, and PostgreSQL's connections and kept WAL.
Nothing fails the database over, so it says nothing of Patroni or a managed service. It leaves out transactions and keyed state, and swaps no disks.
On 8 cores, that run found no violation in 81,669 transfers under 28 faults and 131 tightenings. Nor did one with `--faults crashes --consent --seed 12`, in 66,476 transfers.
On a crowded machine the first found no leak or loss either, but five flows stalled beyond the bound of 20 s.
