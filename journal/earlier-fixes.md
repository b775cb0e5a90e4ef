# Fixes in earlier releases

## 0.2.0

### Leaks fixed

- One zone, or none, stood in for another: a nested `enter`, a captured context, a thread in no zone, a cookie jar, a session, `KeyedState.forEach`.
- Caches, plain futures, queues and reactive streams, meters and asynchronous servlet results gave one request's data to another without its label.
- So did thread locals, other libraries' executors, caches, futures and lazy values, a Hibernate session, and exceptions that build their own message.
- Headers that gRPC call credentials or tracers added were not checked.
- Sockets, files, child processes, standard output, Log4j 2, `java.util.logging`, uncaught exceptions and a stale MDC were not checked.
- Stock Kafka clients and unwrapped data sources read and wrote everything with a service's certificate, while `doctor` passed.
- A commit or rollback, and the rows that a delete left behind, passed on what they were decided by.
- Permitted-rows mode showed which rows a secret had updated. A literal in SQL that was prepared in no zone counted as public.
- Copies made before a source gained a category kept their old label.
- A standby that had diverged from its primary, and an expired changelog, gave weaker labels.
- SQL leaked through functions in defaults, generated columns and DDL, domains inside other types, casts and operators of your own, and keys compared across types.
- A queue's items, cache entries whose keys' hashes collide, Guava's event bus and services, and a buffered writer that requests share dropped labels.
  A buffer could reach its file after the tightening that forbade it.
- An open transaction read the survivors of a secret delete as public. A write could commit after the tightening that forbade it. An upsert could store
  a forbidden combination. A key lost its label when an insert raced a rollback, and a standby's transaction could start before it had caught up.
- Roots served an old policy after a restore, if they had first started empty or a disk from before it came back.
- The search for earlier copies missed tables named like a service or listed as a sink, adopted topics and corrected rows. An approval named only one of the purposes that it opened.
- Rows from a dump lost their labels and sources: single tables, `--data-only`, under traffic, across renamings, and between databases. A replaced or empty primary was used again.
- The reason for a gRPC cancellation reached the call's listener without its label.
- HTTP lost labels in streamed multipart uploads, a body handler's mapping function, Tomcat's listeners, valves and saved sessions, and a result that was set early.
- `KeyedState.forEach` lacked the labels of removed keys, and `INSERT ... SELECT` those of its keys' tombstones.
- A task with no zone, or a reactive chain on your own executor, gave its request what it had read without the label. So did memoized values, the end of a large cached one, and files that were read back.
  File attributes, and data in no zone after the enforcer had closed, were not checked.
- SQL leaked through rows that a secret moved, timeouts, a rollback whose connection broke, `autosave=always`, and functions wrongly called pure. A blind upsert could commit after a tightening.
- An operator's updates and copies of rows, and migrations under `session_replication_role = replica`, lost labels. `doctor` missed grants on a parent table.
- Roots served an old policy from a damaged log, or from folders that they could have known for copies. A restore forgot a longer lease term. The search for earlier copies missed renamed tables.
- Futures that a callback completes, threads that a library starts, shutdown hooks, and changes deep in a cached value or a lazy entity had no label.
- A logger's argument in no zone, a copy of an MDC stack, the text of a waiting future, and a pool's queue that was printed or streamed had no label. `Custody.asPast` and `Exits.anyOpen` are new, for the agent.
- A file lost its label at a restart, over a symbolic link and through a child's redirect. Log4j's context stack, parameters of `java.util.logging`, Prometheus's tags and a valve's flush of a suspended response were not checked.
- SQL left free keys public after a rollback, under a default or an expression, and if a row took one meanwhile. Run `pmesh sql enrol` again. The guard accepts the lock timeouts of Hibernate 7.
- SQL lost a rollback's label when the process ended, and leaked through keys that an insert left free, defaults from before enrolment, and functions that were changed after they had filled a column.
- An operator's `UPDATE ... FROM`, copies between columns, and truncations on an old snapshot or before `sql close` lost labels. So could a guard that was paused across a restore of the roots.
- A guard or a topic command that was paused across such a restore could end the wait for a vouch, or reopen an adoption. The fix needs upgraded roots.
- An operator's copy of a generated column lacked the sources of its expression. List them for copies that were made before.
- An operator's copy through `EXECUTE`, a function, a view or a temporary table lost its sources. A copy of a column that is refused for the function that filled it was open. Run `pmesh sql enrol` again, and list the sources of earlier copies.
- A vouch that was paused across a second restore of the roots lost labels. It now fails, and must run again.
- A table or column that was renamed under `event_triggers = off` lost its sources. Such a table, or one that lost a column that way, is now refused until `pmesh sql enrol`.
- An admin alone could open a store's unlabelled data with a first source. The search for earlier copies missed running processes, views, like-named tables and enforcers that died in an audit outage.
- SQL left free keys public before `pmesh sql close`, and under a default that a reader can guess. Only a random UUID or a sequence in the first key column now exempts a key, so keys from the clock, from a sequence under `lpad` or from your own generator can label later rows.
- After a restore of the roots, a plain vouch opened a database that was older than their backup. A failover to a lagging lone standby undid `vouch --rolled-back`.
- A reader, a `Scanner` or a zip entry's stream that requests share dropped the label of what it had read ahead. A pending future's timeout showed its task with no label.
- A file was not checked under the hard links that its process had made, nor an open file after it had lost its first name.
- A new control plane, and a resume after a rollback that an enforcer had shown, were acknowledged before the old leases had ended.
- The text of a fork-join task and the names in a zip file that another request had open had no label. A hard link under a symbolic link, or during its rename, was not checked.
- Steps on Reactor's `boundedElastic` had no zone and no label on virtual threads.
- A file's first labelled write that raced a link or move, and writes to an open file that was moved under a symbolic link, were not checked there. A completion service's futures and the `jar:` URL cache showed text with no label.

### Losses, wrong answers and stalls fixed

- After a firewall had cut standbys off from their primary alone, writes failed for up to a minute more. Restart the keepers, one at a time.
- A keeper with another major version of PostgreSQL copied its primary's data again and again. It now copies nothing, and logs both versions.
- A pooled connection could roll back every later borrower's writes, and so could `QueryClient` after a `BEGIN`. A write that was blocked or refused could have been
  committed. A batch cut long values short. Parameters were read at execution, not when set.
- Large queries and batches, a silent database and a service that lost power hung others for good.
- A confirmed audit record could be on one disk only, one bad record stopped an enforcer's audit, and a restore hid the cells added since its backup.
- A root with a failed or stalled disk, a leader that nobody could call, a replaced root and the brief loss of three roots of five stopped commits or traffic.
  Roots deleted snapshots that they could not read.
- The agent broke Guava's `ExecutionSequencer` and the rolling of logs, changed what a pool's queue holds, and kept finished jobs of an `allOf` in memory.
- The console showed stale leases, previews, histories and exports as current, and lost drafts.
- `audit flows` left out plain instances of a service, and listed blocked flows as allowed.
- After a database crash, consumers skipped public events. A retried write that changed no row was acknowledged without the standby. A consumer committed
  an input whose output had failed.
- JDBC committed half of a transaction in which the guard had rejected a statement, ignored the query timeout at commit, and skipped a row after a refusal.
  A pool kept one borrower's settings for the next. A bare `ON CONFLICT DO NOTHING` over-labelled its row.
- Keyed state counted a record twice. Oversized dead letters and outputs were retried for ever. A transaction's timeout ended its consumer.
- Valid SQL got syntax errors, errors named the wrong cause, and catalogue answers differed from PostgreSQL's.
- Tombstones made writes to different rows wait and deadlock.
- `audit flows` missed copies made in SQL, `policy diff` missed new sources and removed declassifiers, and blocks on compacted topics lacked their label.
- The console stayed green when its node or the quorum was gone, and exported another search than it showed. `status` and `doctor` passed with a dead standby.
- The kernel timer killed processes that only waited for a reply or for room in a pipe.
- A change of authority cut off brokers and databases. Error pages on Tomcat were empty, and large responses logged errors.
- `workloads/faults.json` did not start.
- A dead standby hung every write. A lost broker failed nearly all requests for 3 to 7 s, and a restarted instance failed its share while it was cold.
- After all brokers crashed and one lost its disk, empty partitions never got a leader.
- A frozen control node held up registry writes for 4 s. A root that died while it joined kept its successor out.
- A certificate renewed in place could fail handshakes for two seconds, and that ended a transactional consumer for good.
  A power cut soon after a renewal could undo half of it.
- `INSERT ... SELECT` from a row whose label kept rising failed with 40001.
- Brokers lost committed records and delivered aborted ones when a transaction ended while one of its partitions had no leader. Consumers and keyed state believed a cut-off leader,
  and a former owner could write state. An input was committed before its tasks' outputs, its retry or its state.
- Three database copies could lose commits to a stale, moved, half-rebuilt or empty copy. Stops were not orderly, and `down` missed the nodes of a killed `up`.
- Resumed TLS sessions outlived a change of certificate. RSA keys and a company's subjects did not work with the database.
- JDBC stored a `ByteStreamWriter` as zeros on a retry. A frozen service or query node kept its locks, so a write in auto-commit mode now takes three round trips, not two.
- The query engine ran statements before a syntax error in their message, sent a count before its commit failed, kept a `SET` through a rollback, copied generated columns, and let its sessions fill its heap.
- A cut HTTP body could pass for a whole one. Servlets behaved otherwise than on Tomcat alone for timeouts, locks on the session, late charsets, includes and compression.
- Spring listeners that take `ConsumerRecords` were never called, a renewed certificate was not taken up, and HTTP clients lost their timeouts and redirects.
- `policy diff` and the shadow missed what sources, declared purposes, combinations and pure functions open or close. `check` and `where` misjudged compacted topics. Large previews ended a control node.
- No lease was granted after a restore that was given up, and a frozen cell held up calls to the registry.
- A Kafka input was committed although its task was refused, still queued, on a thread of its own or waiting for a gRPC reply. A new group could pass over records, and brokers went on short after two lost disks.
  A large dead letter lost its bytes, and a transaction of over 32 MB failed if its label rose.
- After a restore, the audit hid or misnamed records of later categories. `retire-cell` hung on a full heir, and roots joined others that had come up empty.
- The first use of a view waited for a migration that waited for it. A `--data-only` restore with the schema `pmesh` locked its database.
- Spring listeners deadlocked in `stop()`, which now waits at most the container's `shutdownTimeout`. The starter dropped the wrappers of a request factory.
- An asynchronous Spring controller whose answer was ready early gave 404 or hung. Sessions lost attributes when they were saved with no lease. One labelled meter blocked a whole Prometheus scrape.
- A Kafka input was committed before a task that several calls had queued, one that entered a zone, or any that followed one that had thrown, and in spite of a failed send in a finished future's stage. Compaction dropped pieces of a dead letter. Brokers missed two restored backups, and were held after a kill in their first election.
- A Kafka input was committed although its task had found the producer closed. A commit that arrived late made records count twice. Copied brokers that were killed in their first start waited for an operator, and `pmesh up` did not say why brokers wait.
- A Kafka input was committed while its tasks or sealed items waited behind a batch's or another consumer's, and in spite of a too large record on a direct executor. A late commit from a rebalance,
  or from before a first write to keyed state, made records count twice. After an unanswered commit, such a consumer now rejoins its group once.
- A Kafka transaction failed for ever if it had caught its partitioner's exception and its label then rose. A new client waited 10 s at a frozen broker.
- `VACUUM FULL` of the mesh's tables stalled SQL for 10 s. A transaction in its way can now fail at once with 40001, and can run again.
- A `java.util.logging` event that none of the JDK's handlers takes labelled its thread. It is now dropped, and not audited.
- A Spring batch listener ignored `max.poll.records`, and a template its own redirects. A bean over a JDK client that follows no redirects now follows none, as without the starter.
- A backup of a database that had run without a keeper could outvote the only sound copy. An operator's open transaction stalled other tables. A dump from 0.1 did not restore over an upgraded database.
- `FOR UPDATE` on one table locked more than the permitted rows. The engine refused writes of very many keys. A batch skipped values of a sequence.
- Restoring one backup of the roots twice could lock a database. A replacement root at a new address went unheard while no majority ran. `status` and `apply` left out the stores of a local cluster whose nodes had been restarted.
- A database without a keeper did not start after a power cut if another process had its old number.
- Flows went by the wrong names after their ids were given out again. Writes to a table with purposes counted twice, and `policy diff` missed those that its own new source would block.
- A Kafka input was committed ahead of stages, listeners and `runAsync` tasks that were only queued, ahead of threads after a rebalance, and ahead of tasks from a place that had been slow. An endless task now holds its input for up to three minutes.
- Commands could not read a large policy or a long history over a slow link.

## 0.1.0, as of commit d6bc6f4

### Fixed

- SQL leaked through a column of `USING` with two types, a key such as `2 ^ 53` or `ratio '1e16'`, an integer parameter that the driver
  cuts short, an oversized index entry, a plan's costs, a domain's default or check, and conflicts between transactions.
- SQL gave wrong answers for `ROLLUP` beside a key, the name of a whole row, `unnest` of composites, and domains over `citext`.
- The brokers that `pmesh` starts could lose acknowledged records when all three crashed and one came back with an
  old disk, if each lacked some record or a topic had been deleted and made again.
- A transactional Kafka consumer could give up after one broker was frozen. One that gave up in a commit could also move its
  group's offsets back, so that its successor wrote that transaction's output again.
- Of five roots, one that was frozen while the other four started from cold could answer a registry read from its old state.
- A `QueryClient`, a query engine or a HikariCP pool over the JDBC guard never connected again if its very first
  connection broke while it was being set up.
