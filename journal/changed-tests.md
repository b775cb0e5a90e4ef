# Are the changed tests as strict as before?

A fault test may not be eased, and somebody who did not write a change to one must check it. An independent tester (a model), which wrote none of the code, **read these changes and did not run them**. A remedy that is still listed in this first table is untried.

It read each change to an existing test or checker from 8d4a3773 to d293c6f0 ("recent" below) and in 0ec81624, and the earlier changes to fault tests that nobody else had checked. Of 64be5a2b it read only part of the simulation's changes.
"Intended" means that the test follows an intended change of behaviour. Commits' new test files were not judged.

| Change | Commit | Verdict | Why | To give the strictness back |
| --- | --- | --- | --- | --- |
| The promise check's `Machine` and `Victim` spoil no root's disk while another root is not yet a member again | 0ec81624 | Was weaker | The rule also stopped two bad disks of five, and a root that never rejoined failed nothing. Since c866f920 a minority may be bad, and each root must rejoin by the run's end. | |
| The stall rule excuses `TOPIC ads` while two control nodes are down in a blackout | 4f5fbd3f | **Weaker** | The rule and the manual were changed to fit a failure: that consumer's allowed records may wait out the blackout, as may those of `TOPIC trainer` by now. The README states the exception, and the changelog's promise of "over a minute" does not. | Judge both flows by the old rule too, and report that as an expected failure. |
| `Clients.piped` tries again if statements want the pool | 2e27e3e8, ed792a9b | Was weaker, and in three tests still is | Any use of the pool was forgiven, which `SameValuesTest` relied on. It now tries again only if a time limit may have passed, and the check after a change of type uses that. The last section judges that. `pipedInTheEnd` keeps the old rule for a failover, killed connections and 400 writes at once, where a fallback can be right and the test cannot tell. "Only once" was not taken, as a busy machine may pass a limit twice. | |
| The stand-in's `ShardLoader` waits 60 s for the roots, from 6 s | 0ec81624 | **Weaker**, in set-up | The limit was raised after failures that were not traced, so roots with no fault may be silent for a minute unnoticed. | Keep the patience, but time `raise`, and count over 6 s as a failure in the verdict. |
| `TrueAnswersInFaultsTest` waits for all roots, and for its first answer | 5e091c60 | Was weaker | The wait for all roots is sound, but healthy roots could also fail the first requests. The first must now succeed again. | |
| The promise check's `Judge` demands only the half of a forbidden pair that the trainer holds; `StockKafkaClientsTest` expects an age after a city to be skipped | Recent | Intended; not in the changelog | Both had demanded [a forbidden combination](bugs/combination-passes-in-parts.md). Since c866f920 the judge fails a trainer or analyst that gets both halves. | |
| `ConsentPageTest` applies its policy again when the roots ask for that | Recent | Intended; not in the changelog | Only that one message is retried, in set-up, since naming a table's members now makes earlier copies. | |
| `ConsentPageTest`'s member has no markup in her id; `WithdrawnMembersTest` uses `Ids.AS_WRITTEN` | Recent | Intended; in the changelog | Such ids are now refused as mangled, and the page's escaping is still checked by a look-up. | |
| `BareItemsTest` expects a list or a new pool item to hold its input | Recent, 0ec81624 | Intended; in the changelog | The opposite is asserted as exactly, and an expected failure becomes an assertion. | |
| `SettingsTest`, `UnprovenEndTest` and the benchmark `SidecarHops` no longer set `acks=1` through the public API | Recent | Intended; in the changelog | A new test asserts the refusal, and `UnprovenEndTest` still makes its unsafe write. The benchmark's Kafka figures cannot be compared with earlier ones. | |
| `BallotsTest` expects a late grant to be doubted alone; `AdminApiTest` allows `Consents/Before`, and has a root report its disk by another command | Recent | Intended; the changelog has the grants and imports | The overtaken withdrawal must still stand, and each role's calls are still listed exactly. | |
| `ConsentTest`, `EntriesOfABatchTest`, `ConsentPlaneTest` and `ConsentCommandsTest`, on batches and padded ids | Recent, 0ec81624 | Intended; in the changelog | A batch now ends at a withdrawal and a padded id has its own key, and both are asserted exactly. | |
| `ReactiveStreamsTest` and `JobsTest` lose their tests of sources by path and of `route:unzoned` | Recent | Intended; not in the changelog, as no release had them | Both features were taken out. | |
| `ForeignFilesTest` loses its tests of seals; five other tests of files mark their places `stateless` | 0ec81624 | Intended; in the changelog | Files in other listed places are now always restricted, which new assertions check. | |
| `RepliesTest`'s running child | 0ec81624 | Intended; in the changelog | Output now passes through the service, and the test checks content, label and exit code, also with no lease. | |
| `FirstUseTest` is rewritten; `Plane`, `ClassArchiveTest` and `Fleet` hand the proof down | 0ec81624 | Intended; in the changelog | The proof is no longer on a disk, so tests of processes replace those of copied folders. | |
| `SilentPeerTest` calls until one call fails | 63cde756 | Intended; in the changelog | Instances no longer take strict turns, and a call with no deadline must still end as `UNAVAILABLE` within the same time. | |
| The stall rule in runs of `stores` | 2589f8ed | As strict | It is stricter: control nodes had excused every flow there, and a single broker excuses nothing now. It inherits the exception of 4f5fbd3f. | |
| The stand-in's `Faults` asks once for a shard's primary | Recent | As strict | The primary is still hit on time, and its successor is no longer hit by accident. | |
| The simulation's `RootProcess` and mutant `5-warden`; the models' list | Recent | As strict | The first two match the product's new code, and the list only gains cases. | |
| `RulesTest`, `RetentionClockTest`, `RewindsTest`, `LedgerTest`, `SimulatedNetworkTest`, `EdgeMembersTest`, `MembersRecordsTest`, `TransferContract`, `KnownIssuesTest` | Recent, 0ec81624 | As strict | Each keeps what it checked, and gains cases, seeds or assertions. | |
| Runs with a timetable get eight cores each | 1b2a4579, b5d43728, fed1f9ae | As strict | Limits, seeds and their own load are unchanged, and only other jobs' chance load is gone. That avoids the stall of 20.5 s, and does not explain it. | |
| `CrashRecoveryTest` rebuilds its standby a second later | f435d218 | As strict | It is an expected failure, and the wait makes the open bug show each time. No test says whether trusting a standby that was rebuilt within the token's second is safe. | |
| `SharedStreamsTest` drops `bufferTimeout` | c2e5b45d | As strict | The item still passes a buffer and a timer's thread, under the same assertions. No test uses that operator now. | |
| `FrozenExitTest` and the exits' fixtures wait for a full pipe and for the watchdog | facbf276, 6df64aaa | As strict | The waits make sure that the freeze falls where it was meant to, and no assertion is looser. | |
| The promise check, `FrozenExitTest` and `FrozenEngineTest` keep a term of 5 s and no reserves | 64be5a2b | As strict | These are their former settings, under which a freeze outlasts a lease. They do not test the shipped defaults. | |
| All other changed tests and checkers | Recent, 0ec81624, 2e27e3e8 | As strict | They add tests or assertions, move code, follow a signature, or change only how jobs and services are placed. | |

## From 1abab655 on

An independent tester (a model) **read these changes and did not run them**, up to 9eee8b5f. The remedies for `UnapprovedChainsTest`, `DumpedMigrationsTest`, `GradualEnrolmentTest`, `RevokedNodeTest` and `UnseenLossesTest`, and part of those for `IntermediatesTest` and `IndirectLabelsTest`, were applied as proposed and not checked again. The verdicts on ad5c5fe9, 3aa29cc8, dcf42ad6 and 9e84f3cb are another such tester's.

| Change | Commit | Verdict | Why | To give the strictness back |
| --- | --- | --- | --- | --- |
| Under consent, the stand-in's consumers that write each member's row took batches of one, and its checker let any record's target explain its skip | fd0088d3 | Was weaker | They [have their sizes back](bugs/batches-block-others.md) since 43f411a7, and a target counts only where the record's flow reads it. The next section judges that commit's new excuse. | |
| `IntermediatesTest`'s case of a root's first list is in `AdminCommandsTest`, with no database | 954994b0 | Was weaker | No database made it wait. `RevocationTest` now runs it with one, and expects exit 3. | |
| `IndirectLabelsTest` asks that a commit fail behind a lock, in place of a rollback's label | 8b2f5178 | Was weaker | It expected 55P03, but compared no rollback with the commit. Since 336324dc a second test demands the same row and label after both ends, with the guard closed. | |
| `ThreadLocalsTest` expects a label after a reset to a computed value | 7e91f411, 92ea84c3 | Intended | That reset was the bug, and a constant's is still checked. A new case expects no label if a secret sets a flag to the value that it has. | |
| `DepartingRowsTest` compares each moved row's first label; `GradualEnrolmentTest` tries to lower one row's label; `RestoredTablesTest` drops one trigger | c42f8181 | Intended | Old clients' writes now gain what they can read, and losing the other trigger counts as a restore. The labels are asserted as exactly. | |
| `ColdStartTest`'s restored logs keep their lineage | 2c0cf5a2, f4730335 | Intended | So does a real restore. The assertions stand, and a new case has logs of two lineages. | |
| `ConsentTest`'s lattice, and `ManyMembersTest` | fd0088d3 | Intended | Unknown members no longer cover named ones. The other laws stand, over more kinds of label. | |
| `AdoptionTest`'s enforcing `apply` exits 1 | 8300bc61 | Intended | It must name the open table, and the later checks stand. | |
| `LastingLabelsTest` keeps a user's label; `PeerLabelsTest` gives its entries addresses; `AccessTest` syncs its topic; `AdminApiTest` allows `Consents/Complete`; six tests of commands name their sources' kinds | Several | Intended | Each follows a new rule, and asserts as exactly. | |
| `StrangeCopiesTest`'s two cases | ad5c5fe9 | Intended | They are as strict on rows, and now need an operator's choice. | |
| The other changes in these four commits | ad5c5fe9, 3aa29cc8, dcf42ad6, 9e84f3cb | As strict | Some are stricter. | |
| `OrderlyStopsTest` asserts that the heir is the primary | 22ddce09 | As strict | It is stricter. It needs the primary to answer within 2 s, and still passes without the fix if the primary answers first. | |
| `RejoiningTest`'s stop during a start, `StockKafkaClientsTest`'s outgrown commit, and Kafka's `StockBrokersTest`'s look that cannot begin | Several | As strict | They are additions, but meet their cases only by timing: a stop within one step, a record within 5 s, and a thread that starts before a file appears. Otherwise they pass unexercised. | |
| `SqlClientTest`, `WitnessedRootsTest`, `OldVoterTest`, `TwoDisksTest`, `WithdrawnMembersTest`, `WeakTableTest` | da79fcbf, dcf42ad6, 8d37930a | As strict | They have back the strictness that they had lost. | |
| All other changed tests and checkers | Several | As strict | Expected failures become assertions, move, or show what is left of their bugs. The rest add cases or follow a signature. | |

## From 97e2d5a7 on

An independent tester (a model) **read these changes and did not run them**, up to 8681e78c. It also read the new test classes, for races and for tests that assert nothing, and found none of the latter. The remedies for `HazardsTest`, `EmptyRootsWinTest`, `Restore`, `assertWithheld` and `HungPrimaryTest` were applied as proposed, and not checked again. Those for the stand-in's checker and the simulation's suspended hosts are judged in the last section.

| Change | Commit | Verdict | Why | To give the strictness back |
| --- | --- | --- | --- | --- |
| `HazardsTest`'s client that stops reading may get a block in place of a cut | 231f0ca4 | **Weaker** | That is right for the new case, between two writes. But the stuck case takes it too, so an engine that frees its locks, and stays in its write until the client reads, passes. | Before the drain, wait until `engineWaitsForAClient` is false, if `stuck`. |
| `EmptyRootsWinTest` brings the real root back without its warden | d8742253 | **Weaker** | The fault was changed after a failure. The changelog has the new suspension, but the old fault is no longer run, and only `KeptPositionTest` checks that rule, with no processes. | Add the case with `plane::start`. After the power cut, await the suspension, resume, and assert both verdicts. |
| The stand-in's checker excuses a block that divides a batch | 43f411a7 | Was weaker | Each record is still owed, but the product's own name for the rule is the only proof. A needless block of one member's work passed under it. It is now excused only for a batch of several members. | |
| The simulation's `Restore` lets roots with no policy suspend | d34e3c4f | **Weaker**, slightly | The cause needs a cell, but the three older runs of the fence have none, and are excused too. | Test `version > 0` only if `mesh.witnessed`. |
| The simulation delivers nothing for a dead process while its host is suspended | 9e9a06db | Was weaker | The model's clock [was wrong there](simulating-losses.md), but commits that truly preceded their deadline were left out too. They are now delivered, by the host's boot clock. | |
| Four tests of SQL expect `CONTENDED` for a timeout or conflict, and the two worlds count it as a block | de1e3226, 383662a2 | Intended; **weaker**, slightly | The changelog has the refusal. `assertBlocked` looked up the block's own record, and `assertWithheld` takes any new block. | Look up the id that follows `pmesh why` in the message. |
| `HungPrimaryTest` kills the server that it paused, and waits for a hung one | 3060ef09 | Intended | A hung primary is now waited for while a copy is away. The second case still demands that a restart after a hang puts the disk in doubt. It has a race: if its second pause comes before the keeper ends a step, no second wait is logged. | For the race, first see the keeper's query of `pg_current_wal_flush_lsn` start twice in `pg_stat_activity`. |
| `UnseenLossesTest` resumes without the audit; `ObservedExitsTest` makes its folder a setting; `HoldersTest` weaves a class in a library's package; `PositionTest` expects a topic's id; `OwnersCommandsTest` unenrols twice | Several | Intended | Each follows a new rule, and asserts as exactly. The changelog has each rule, though not that the id is kept with the offset. | |
| `SiteWithNotes` kills the keepers straight after the write | b5ca481c, 8681e78c | As strict | The same processes die. As before, `cutPowerAfter` fails by chance if the kill takes over 1.5 s, and `WitnessedLabelsTest` now shares that. | |
| `PipesOnThreeCopiesTest` knows a standby's read by the question that follows it | 3ddf6af8 | As strict | A pipe asks that only after an answer to a read. | |
| The promise check's `Machine`, `Run` and `Judge`; the stand-in's batches and `Touches`; `IndirectLabelsTest`'s two ends | c866f920, 43f411a7, 336324dc | As strict | They have back the strictness that they had lost. The row that `JudgeTest` drops is a test of its own, which also demands the new failure. | |
| `RulesTest`, `ClocksAndCopiesTest`, `HeldLabelsTest`, `SilentBootstrapTest`, `StampsTest`, `SameResultsTest`, `EverydayToolsTest` and the tests of open bugs | Several | As strict | Expected failures become assertions, move, or show what is left of their bugs. | |
| `SimulationTest` counts 100 digests | d34e3c4f | As strict | Each seed has a fifth run, and the other four keep their settings. | |
| All other changed tests and checkers | Several | As strict | They add cases or assertions, move code, or follow a signature. | |

## From 58127e69 on

An independent tester (a model) **read these changes and did not run them**, up to c9364ab4. No fault test's limits, timing, workload or seed were eased. It also read the new tests for races, fixed ports and tests that assert nothing, and found one race.

| Change | Commit | Verdict | Why | To give the strictness back |
| --- | --- | --- | --- | --- |
| `IntermediatesTest`'s root may have intermediates | 7d5a1e15 | Intended | Under a root that can have none, a database no longer waits for a stranger's list. The assertions stand, and `ListsInForceTest` has that other case. | |
| `Clients.piped` excuses a wish for the pool only by a time limit; `SameValuesTest` sends its new text first | 76df2b8a | As strict | It is stricter, as it fails at once on any other wish. After one excuse, and in the three uses of `pipedInTheEnd`, the old rule holds. | |
| The stand-in's checker excuses a dividing block only for several members | fc9251e9 | As strict | It is stricter, and `JudgeTest` demands the new failure. | |
| The simulation delivers a dead process's commits while its host is suspended | ebf30261 | As strict | It is stricter. The boot clock runs through a suspension, so it tells which commits precede their deadline. | |
| `TrueAnswersInFaultsTest`'s first request; `RevocationTest`'s case with a database | a82bbc2f | As strict | They have back the strictness that they had lost. | |
| The simulation's rounds have 50 seeds, from 500 | 48b56838 | As strict | A range stops sooner only after a violation. | |
| Each job has its own System V memory | d92f8ed3 | As strict | Only other jobs' leftovers are gone. | |
| `KafkaSettingsTest` gives its admin's address by another property | ea87bafd | As strict | Spring Boot overrode the old one. | |
| `IndirectLabelsTest`, `PositionalDefaultsTest`, `AsPostgresTest` and `PlainTracesTest` | Several | As strict | Expected failures become assertions, with more cases. | |
| New: `PoolerTest`'s two transactions in a full pool | 094fc67d | Had a race | Both could get 40001 after a slow first load of the schema. d3a154e5 mends that in the guard. | |
| New: the expected failures of `SilentCellsTest`'s plain resume and `PoolerTest`'s lone transaction, and `CellsTest`'s refused heir | a82bbc2f, 094fc67d, 8bc9c28a | Loose | Each takes any error, so a timeout on a busy machine passes for the one that is meant. | Assert each error's code or words. |
| All other changed tests and checkers | Several | As strict | They add cases or assertions, move code, or follow a signature. `CollectorTest` is as it was, since its fix was undone. | |

## From 98179f1a on

An independent tester (a model) **read these changes**, up to cef6dbc6, and ran only the tests that it mended. No fault test's limits or seeds were eased.

| Change | Commit | Verdict | Why | To give the strictness back |
| --- | --- | --- | --- | --- |
| `LedgerTest`'s unknown format was 99, from 2 | c7585ef7 | Was weaker, slightly | A root that opened the very next format would have passed. It now tries that one. | |
| `TruthfulBrokerTest`'s two cases of mixed batches are in `MixedBatchesTest` | d1ce5498 | Intended; was weaker, slightly | The audit's count and the named records are still checked, but librdkafka could be told any error. It must be `POLICY_VIOLATION` again. | |
| `CombinationsTest` freezes a write of two rows at its commit, in place of a batch of one | a10c4ace | Intended; was weaker, slightly | The assertions stand, but no test froze a batch any more. A batch of two failed this test, as it commits by itself too and is blocked. It is now a case of the next test, which demands that. | |
| The stand-in's services compute, in place of spinning, and its loader and judge have no agent | ae20ebad, d5e07c1f | Intended | This changes the load under every run with faults, whose timetables and rules stand. `faults.json` missed its timetable once on a crowded machine, and the cause was not traced. | |
| The stand-in's delay has four queues | a3ed5429 | Intended | The delay is the same, but a slow link holds up to four times as much before it drops packets. | |
| Eleven tests of roots that start empty give the order to found; `ColdStartTest`'s roots are told | 1ccc3bb5 | Intended | Their faults and assertions stand, and the order waits for all roots as before. `FoundingTest` and a new case have roots that are not told. | |
| `StrangersRowsTest`, `IndirectCopiesTest`, `OldClientsTest` and `MembersOpenBugsTest` withdraw a member first; one copy is blocked in place of read as empty | 831c1bb3 | Intended | Marked rows now pass while nobody refuses. `UnattributedRowsTest` has both states. | |
| Four tests of erasures list other tables as `none` | 831c1bb3, f366d236 | Intended | An erasure now fails for a table that it cannot search. | |
| Tests of edges list their paths; `PrivacyStoryTest` expects other words on gaps | 01f9f92f, 5c0f6e32, 08a0bdf8 | Intended | `RequestInputTest` demands the block at an unlisted path, and the story also demands what is unknown. | |
| `SharedPlacesTest` and `SharedCachesTest` expect a label for each key of a large map; `WovenClassesTest` allows added methods; `WeakTableTest` looks at one method | efb5a3f2 | Intended | Labelled keys must still raise, reflection must not show the additions, and the class's other method makes an array, which now has a hook. | |
| The expected failures of `policy-on-empty-roots-wins`, `file-without-attributes` and a bean | Several | As strict | They are assertions now. `UnstampedLogsTest` asks what a reader gains, since such a file can store no label. | |
| All other changed tests and checkers | Several | As strict | They add cases or assertions, move code, or follow a signature. | |
