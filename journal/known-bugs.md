# The bugs that were known at 135fd41f

Independent reviewers (models) listed every way in which the manual, journal and tests of 135fd41f said that the system could fail, and a tester (a model) added nine faults of the console. This page accounts for each.
A model checked each name against the known issues and its journal page, and that the tests which are named exist. It ran none of them. Bugs that were found later have only [their own pages](bugs).

- **Fixed** gives the tests. The bug's page says which were seen to fail without the fix.
- **Open** is in the [known issues](../docs/known-issues.md) under that name, and gives the test that is expected to fail. A bug that is only partly mended counts here.
- **Given up** is still listed there too. Its page argues that no rule can mend it. Most of those arguments are on paper, with no fix built.
- **No bug** is a delay or refusal that the promises allow, a missing feature, speed, or a suspicion that proved wrong.

| Rank at 135fd41f | Fixed | Open | Given up | No bug | All |
| --- | --- | --- | --- | --- | --- |
| 1 | 36 | 22 | 11 | 3 | 72 |
| 2 | 19 | 26 | 2 | 7 | 54 |
| 3 | 15 | 39 | 0 | 0 | 54 |
| All | 70 | 87 | 13 | 10 | 180 |

## Rank 1

| Bug | State | Evidence |
| --- | --- | --- |
| [foreign-write-keeps-label](bugs/K18.md) | Fixed | `ForeignFilesTest`. |
| [wrong-name-passes-for-route](bugs/wrong-name-passes-for-route.md) | Fixed | `SourceSlipsTest`. |
| [running-child-keeps-label](bugs/running-child-keeps-label.md) | Fixed | `RepliesTest`. |
| [unseen-refills](bugs/unseen-refills.md) | Fixed | `UnseenChangesTest`, `OwnersRecoveryTest`. |
| [new-plane-old-reserves](bugs/new-plane-old-reserves.md) | Fixed | `LostReservesTest`, `FirstUseTest`. |
| [consent-in-batches](bugs/consent-in-batches.md) | Fixed | `WithdrawnMembersTest`, `ConsentTest`, `WithdrawalsTest`. Its price is batches-block-others. |
| [ids-spelt-otherwise](bugs/ids-spelt-otherwise.md) | Fixed | `ConsentTest`, `WithdrawnMembersTest`. Its price is padded-ids-share-refusals. |
| [K23](bugs/K23.md) | Fixed | `IndirectLabelsTest`. A commit and a rollback now fail alike, and the row may still lack the label. |
| [K52](bugs/K52.md) | Fixed | `PureFunctionsTest`, `FilledColumnsTest`. |
| [loads-note-no-position](bugs/loads-note-no-position.md) | Fixed | `RollbackRecoveryTest`, `WitnessedLabelsTest`. |
| [api-takes-formatted-id](bugs/api-takes-formatted-id.md) | Fixed | `IdsTest`. |
| [peer-marks-start-empty](bugs/peer-marks-start-empty.md) | Fixed | `ExitsOpenBugsTest`, `PeerLabelsTest`. |
| [read-races-rewrite](bugs/read-races-rewrite.md) | Fixed | `StampsTest`. |
| [copy-unlabelled-meanwhile](bugs/copy-unlabelled-meanwhile.md) | Fixed | `StampsTest`. |
| [async-read-misses-write](bugs/async-read-misses-write.md) | Fixed | `LateReadsTest`. |
| [declaration-covers-others](bugs/declaration-covers-others.md) | Fixed | `OwnersMigrationsTest`. |
| [spring-filter-not-first](bugs/spring-filter-not-first.md) | Fixed | `FilterOrderTest`, `ServicesTest`. |
| [plumbing-holds-data](bugs/plumbing-holds-data.md) | Fixed | `PlumbingTest`. What is left is in unseen-places. |
| [thread-local-equal-secret](bugs/thread-local-equal-secret.md) | Fixed | `ThreadLocalsTest`, `OpenBugsTest`. |
| [queue-count-unlabelled](bugs/queue-count-unlabelled.md) | Fixed | `OpenBugsTest`. |
| [cache-taken-for-the-meshs](bugs/cache-taken-for-the-meshs.md) | Fixed | `OpenBugsTest`. |
| [torn-tail-hides-tightening](bugs/torn-tail-hides-tightening.md) | Fixed | `LostDisksTest`. |
| [hand-started-folder](bugs/hand-started-folder.md) | Fixed | `RulesTest`, `StrangeCopiesTest`. |
| [open-table-copy-drops-label](bugs/open-table-copy-drops-label.md) | Fixed | `OldClientsTest`. |
| [second-policy-forgets-withdrawals](bugs/second-policy-forgets-withdrawals.md) | Fixed | `ChoicesOfANewPlaneTest`, `LostChoicesTest`, `RepeatedImportTest`. |
| [shared-buffer-drops-label](bugs/shared-buffer-drops-label.md) | Fixed | `SharedParsersTest`. What is left is in unseen-places. |
| [native-writes-unchecked](bugs/native-writes-unchecked.md) | Fixed | `NativeCodeTest`. What is left is in unseen-places. |
| [K56](bugs/K56.md) | Fixed | `StampsTest`. |
| [library-future-unlabelled](bugs/library-future-unlabelled.md) | Fixed | `OpenBugsTest`. What is left is in unseen-places. |
| [lone-backup-outvotes-copy](bugs/lone-backup-outvotes-copy.md) | Fixed | `RulesTest`, `StrangeCopiesTest`. |
| [replaced-default-unseen](bugs/replaced-default-unseen.md) | Fixed | `OwnersMigrationsTest`. |
| [label-rises-at-lock](bugs/label-rises-at-lock.md) | Fixed | `LabelsReadApartTest`. |
| [own-brokers-lose-records](bugs/own-brokers-lose-records.md) | Fixed | `SettingsTest`, `StockBrokersTest`. |
| [offsets-expire-by-wall-clock](bugs/offsets-expire-by-wall-clock.md) | Fixed | `PositionTest`, `RetentionClockTest`. |
| [observed-exit-launders](bugs/observed-exit-launders.md) | Fixed | `ExitsOpenBugsTest`. A restore of the roots can still lose an unlisted peer's mark. |
| [observed-audit-holds-data](bugs/observed-audit-holds-data.md) | Fixed | `ExitsOpenBugsTest`, `ObservedExitsTest`. |
| [unseen-places](bugs/unseen-places.md) | Open | Partly mended. `BoundedMapsTest`, `OpenBugsTest`. |
| [unseen-rollbacks](bugs/unseen-rollbacks.md) | Open | `UnseenRollbackTest`. |
| [kafka-work-unseen](bugs/kafka-work-unseen.md) | Open | Partly mended. `OpenBugsTest`. |
| [dump-undoes-erasure](bugs/dump-undoes-erasure.md) | Open | Partly mended. `OpenAdoptionBugsTest`. |
| [K49](bugs/K49.md) | Open | Partly mended. `OpenBugsTest`. |
| [K27](bugs/K27.md) | Open | No test under this name. |
| [K58](bugs/K58.md) | Open | Partly mended. `UnwitnessedLossesTest`. |
| [rollback-outruns-writer](bugs/unseen-rollbacks.md) | Open | No test under this name. |
| [two-entries-one-peer](bugs/two-entries-one-peer.md) | Open | Partly mended. `PeerLabelsTest`. |
| [policy-on-empty-roots-wins](bugs/policy-on-empty-roots-wins.md) | Fixed | `FoundingTest`, `EmptyRootsWinTest`. |
| [copy-follows-other-member](bugs/copy-follows-other-member.md) | Open | Partly mended. Listed as indirect-copy-follows-other-member. `MembersOpenBugsTest`. |
| [erasure-leaves-copies](bugs/erasure-leaves-copies.md) | Open | Partly mended. `ErasedRecordsTest`. |
| [id-hashes-collide](bugs/id-hashes-collide.md) | Open | Partly mended. `ConsentOpenBugsTest`. |
| [open-tables-unfenced](bugs/open-tables-unfenced.md) | Open | Partly mended. `OpenAdoptionBugsTest`. |
| [file-without-attributes](bugs/file-without-attributes.md) | Fixed | `UnstampedLogsTest` |
| [commit-deadline-by-wall-clock](bugs/commit-deadline-by-wall-clock.md) | Open | Partly mended. `ClocksAndCopiesTest`. |
| [old-primary-read-after-clock-step](bugs/old-primary-read-after-clock-step.md) | Open | Partly mended. No test under this name. |
| [both-went-back](bugs/both-went-back.md) | Open | Partly mended. `OpenRollbacksTest`. |
| [stock-server-logs-values](bugs/stock-server-logs-values.md) | Open | Partly mended. `LaterLoggingTest`. |
| [plain-client-names-and-locks](bugs/plain-client-names-and-locks.md) | Open | Partly mended. `PlainTracesTest`. |
| [revoked-key-still-works](bugs/revoked-key-still-works.md) | Open | Partly mended. `UnwitnessedLossesTest`. |
| [sidecar-side-paths](bugs/sidecar-side-paths.md) | Open | Partly mended. `LastingLabelsTest`. |
| [K19](bugs/K19.md) | Given up | A write that was not made makes no call. `LeftoversTest`, `OpenLeaksTest`. |
| [K21](bugs/K21.md) | Given up | A holder that keeps its lock makes no call, and a wait is timing. `OpenLeaksTest`. |
| [K22](bugs/K22.md) | Given up | The only sound label ends labels by row. `OpenLeaksTest`. |
| [K24](bugs/K24.md) | Given up | A copied value and a typed one leave the same rows and catalog. `OpenLeaksTest`. |
| [nine-member-total](bugs/nine-member-total.md) | Given up | Narrowed, and listed as totals-differ-by-one. Any rule that keeps totals usable passes their difference. `MembersOpenBugsTest`. |
| [unmet-renaming-lost](bugs/unmet-renaming-lost.md) | Given up | Two worlds leave the same database, roots and audit. `OpenAdoptionBugsTest`. |
| [proxy-hides-enforcers](bugs/proxy-hides-enforcers.md) | Given up | Narrowed. Each end sees the bytes of a flow that must pass. `UnknownCallersTest`. |
| [input-public-until-written](bugs/input-public-until-written.md) | Given up | Until the write, it is the same as public input. `FlowCountsTest`. |
| [paused-machine-keeps-lease](bugs/paused-machine-keeps-lease.md) | Given up | The holder runs nothing between its check and its write that could tell. `LeaseTest`. |
| [owner-login-reads-all](bugs/owner-login-reads-all.md) | Given up | The proposed refusal was tried in a test, and hides no row. `OpenAdoptionBugsTest`. |
| [two-audit-disks](bugs/two-audit-disks.md) | Given up | The loss of just the disks that confirmed a record loses it, whichever they are. `UnwitnessedLossesTest`. |
| [real-path-misses-symlink](bugs/stale-suspects.md) | No bug | Already mended. `NewNamesTest.aWriteByTheRealPathOfAListedSymbolicLink` passed with no change. |
| [pipeline-lags](bugs/pipeline-lags.md) | No bug | Already mended. `ChildrenTest.aRunningPipelinePassesOnWhatItsCommandIsFirstSentLater` passed with no change. |
| [emitter-label-not-learnt](bugs/stale-suspects.md) | No bug | `SharedStreamsTest` already asserts that such a label is learnt. |

## Rank 2

| Bug | State | Evidence |
| --- | --- | --- |
| [late-block-unreported](bugs/late-block-unreported.md) | Fixed | `MembersRecordsTest`. |
| [rewind-outlasts-log](bugs/rewind-outlasts-log.md) | Fixed | `RebuildTest`, `RewindsTest`. |
| [spring-flux-stream-refused](bugs/spring-flux-stream-refused.md) | Fixed | `ReactiveStreamsTest`. |
| [kafka-brokers-keep-dead-links](bugs/kafka-brokers-keep-dead-links.md) | Fixed | `RestartTest`. It checks only the settings and probes. One wait of 5 s remains. |
| [pooler-commit-hangs](bugs/pooler-commit-hangs.md) | Fixed | `PoolerTest`. |
| [locked-write-holds-fence](bugs/locked-write-holds-fence.md) | Fixed | `WaitingWritesTest`, `PoolerTest`. |
| [old-flags-root-stays-out](bugs/old-flags-root-stays-out.md) | Fixed | `ReplacedRootsTest`. |
| [boot-jar-cannot-start](bugs/boot-jar-cannot-start.md) | Fixed | `AgentStartTest`. That test also passed before the second fix. |
| [large-change-kills-root](bugs/large-change-kills-root.md) | Fixed | `EarlierCopiesTest`, `PreviewRoomTest`. An admin's and an owner's large texts can still meet. |
| [standby-read-goes-back](bugs/standby-read-goes-back.md) | Fixed | `ClocksAndCopiesTest`, `PipesOnThreeCopiesTest`. |
| [stale-state-across-zones](bugs/stale-state-across-zones.md) | Fixed | `StateOwnerTest`. |
| [diff-ignores-consent](bugs/diff-ignores-consent.md) | Fixed | `ReviewTest`, `ReportTest`. |
| [K34](bugs/K34.md) | Fixed | `FlowCountsTest`, `PureFunctionsTest`. |
| [opens-missing](bugs/opens-missing.md) | Fixed | `FlowCountsTest`, `CopiesTest`. |
| [why-names-wrong-table](bugs/why-names-wrong-table.md) | Fixed | `FlowCountsTest`, `AuditCellTest`. |
| [cell-lost-by-restore](bugs/cell-lost-by-restore.md) | Fixed | `RestoreTest`, `LostDisksTest`. After a resume, a cell that no disk remembers is unknown until it calls. |
| [console-fenced-too-soon](bugs/console-fenced-too-soon.md) | Fixed | `ConsentPlaneTest`, `ConsentAnswersTest`. |
| [console-preview-misses-consent](bugs/console-preview-misses-consent.md) | Fixed | `ReportTest`, as for diff-ignores-consent. |
| [console-draft-lost](bugs/console-draft-lost.md) | Fixed | **No test.** `Sessions` now answers from a map with a fixed order. |
| [cancelled-write-shows](bugs/K6.md) | Open | `UnconfirmedCommitTest`. |
| [busy-primary-stands-aside](bugs/busy-primary-stands-aside.md) | Open | Partly mended. No test under this name. |
| [busy-failover-is-slow](bugs/busy-failover-is-slow.md) | Open | No test under this name. |
| [admission-refuses-slow-calls](bugs/admission-refuses-slow-calls.md) | Open | `OverloadTest`. |
| restart-of-all-services | Open | No test under this name. |
| region-returns-slowly | Open | No test under this name. |
| [K40](bugs/K40.md) | Open | No test under this name. |
| K74 | Open | No test under this name. |
| [stalls-under-many-faults](bugs/stalls-under-many-faults.md) | Open | No test under this name. |
| [K48](bugs/unexplained.md) | Open | No test under this name. |
| [K73](bugs/unexplained.md) | Open | No test under this name. |
| [K75](bugs/unexplained.md) | Open | No test under this name. |
| [kafka-input-held](bugs/kafka-input-held.md) | Open | `BareItemsTest`. |
| [roots-leaderless-under-load](bugs/roots-leaderless-under-load.md) | Open | No test under this name. |
| [slow-roots-fence-late](bugs/roots-leaderless-under-load.md) | Open | No test under this name. |
| fifty-bad-seconds | Open | No test under this name. |
| loss-after-standing-aside | Open | No test under this name. |
| [two-brokers-stay-apart](bugs/two-brokers-stay-apart.md) | Open | No test under this name. |
| [probes-keep-a-primary-busy](bugs/probes-keep-a-primary-busy.md) | Open | No test under this name. |
| [pipeline-overload-untested](bugs/pipeline-overload-untested.md) | Open | No test under this name. |
| [sidecar-needs-roots](bugs/sidecar-needs-roots.md) | Open | `AbsentRootsTest`. |
| [first-send-blocks-loop](bugs/first-send-blocks-loop.md) | Open | `EventLoopTest`. |
| [K43](bugs/K43.md) | Open | Partly mended. `HeirsTest`, `RulesTest`. |
| [K44](bugs/K44.md) | Open | Partly mended. `KernelTimerTest`. |
| [backup-restored-twice](bugs/backup-restored-twice.md) | Open | `RootsRecoveryTest`. |
| [late-categories-stranded](bugs/late-categories-stranded.md) | Open | `RootsRecoveryTest`. |
| [rebuilt-standby-distrusted](bugs/rebuilt-standby-distrusted.md) | Given up | Two runs leave the same bytes, and exact labels leak in one. `CrashRecoveryTest`. |
| [K66](bugs/K66.md) | Given up | A rolled-back lone server has the bytes of a crashed one. No test under this name. |
| kafka-sends-stop | No bug | Delays of 24 and 42 s under overlapping faults, which ended by themselves. They were not traced. Like stalls are open as stalls-under-many-faults. |
| slow-primaries | No bug | A missing feature, stated in [the limits](../docs/limits.md#in-operation). |
| silent-enforcer-holds-others | No bug | A bounded wait that [the fence](../docs/fence.md#long-leases) needs. |
| consumer-stops-in-outage | No bug | A block must be audited first. The README and [the fence](../docs/fence.md#long-leases) say so. |
| upgrade-needs-downtime | No bug | A missing feature. Mixed releases fail closed, and the changelog has the stop. |
| http-has-no-admission | No bug | A missing feature, stated in [the limits](../docs/limits.md#what-is-refused). |
| K62 | No bug | Speed. [The goal is still missed](../docs/scale.md). |

## Rank 3

| Bug | State | Evidence |
| --- | --- | --- |
| [kafka-new-producer-waits-for-frozen-broker](bugs/kafka-new-producer-waits-for-frozen-broker.md) | Fixed | `SilentBootstrapTest`. |
| [status-before-enrol](bugs/status-before-enrol.md) | Fixed | `EnrolledSampleTest`. |
| [positional-insert-refused](bugs/positional-insert-refused.md) | Fixed | `EffectsTest`, `PositionalDefaultsTest`. |
| [autosave-drops-label](bugs/autosave-drops-label.md) | Fixed | `IndirectLabelsTest`. |
| [pure-loop-refused](bugs/pure-loop-refused.md) | Fixed | `PureFunctionsTest`. |
| [script-typo](bugs/script-typo.md) | Fixed | `AsPostgresTest`. |
| [copy-counted-thrice](bugs/copy-counted-thrice.md) | Fixed | `FlowCountsTest`. |
| figure-from-leaking-build | Fixed | The figure is out of the README and the manual. |
| manual-disagrees | Fixed | See [the contradictions](contradictions.md). |
| [console-none-behind](bugs/console-none-behind.md) | Fixed | **No test.** `fence.js` shows the count only above 0. |
| [console-stale-views](bugs/console-stale-views.md) | Fixed | `ConsentAnswersTest`, `OldCountsTest`. |
| [console-blank-report](bugs/console-blank-report.md) | Fixed | **No test.** `observed.js` says that it is looking. |
| [console-text-id-not-found](bugs/console-text-id-not-found.md) | Fixed | `ConsentAnswersTest`, `ReportTest`. |
| [console-wrong-advice](bugs/console-wrong-advice.md) | Fixed | `ConsentAnswersTest`. It checks only the tab. |
| [console-input-slips](bugs/console-input-slips.md) | Fixed | `ConsentAnswersTest`, `ReportTest`. |
| [file-reads-much-slower](bugs/file-reads-much-slower.md) | Open | `LabelLookupsTest`. |
| [early-clean-raises-caller](bugs/early-clean-raises-caller.md) | Open | `LibraryCallbacksTest`. |
| [failed-move-labels-target](bugs/failed-move-labels-target.md) | Open | `OpenBugsTest`. |
| engine-large-writes | Open | `DecisionTest`. |
| [restore-blocks-sourceless-table](bugs/restore-blocks-sourceless-table.md) | Open | `RestoredTablesTest`. |
| [fresh-defaults-block-table](bugs/fresh-defaults-block-table.md) | Open | `FreeKeysTest`. |
| [free-keys-wait-behind-vacuum](bugs/free-keys-wait-behind-vacuum.md) | Open | `FreeKeysTest`. |
| [raise-waits-for-operators-load](bugs/raise-waits-for-operators-load.md) | Open | Partly mended. `OpenFaultsTest`. |
| [vouch-blocked-by-waiting-write](bugs/vouch-blocked-by-waiting-write.md) | Open | Partly mended. No test under this name. |
| withdrawals-end-large-queries | Open | `MembersOpenBugsTest`. |
| [batches-block-others](bugs/batches-block-others.md) | Open | Now rank 2. `ConsentOpenBugsTest`. |
| [check-suspends-roots](bugs/check-suspends-roots.md) | Open | Partly mended. Now rank 2. No test under this name. |
| K32 | Open | `OpenFaultsTest`. |
| [K64](bugs/K65.md) | Open | `OpenFaultsTest`. |
| [K63](bugs/K63.md) | Open | `OpenBugsTest`. |
| [K68](bugs/K68.md) | Open | `OpenBugsTest`. |
| [K69](bugs/K69.md) | Open | `OpenBugsTest`. |
| [reactor-sealed-worker-blocked](bugs/reactor-sealed-worker-blocked.md) | Open | `ReactorOpenBugsTest`. |
| [K67](bugs/K67.md) | Open | `EarlierCopiesTest`. |
| [K54](bugs/K54.md) | Open | `AuditCellTest`. |
| [label-sticks-to-process](bugs/label-sticks-to-process.md) | Open | `OpenBugsTest`. |
| [child-read-turns-past-into-label](bugs/child-read-turns-past-into-label.md) | Open | `AfterTheScopeTest`. |
| [commit-closes-own-row](bugs/commit-closes-own-row.md) | Open | `GivenValuesTest`. |
| [firing-an-event-raises-caller](bugs/firing-an-event-raises-caller.md) | Open | `OpenBugsTest`. |
| [reply-raises-process](bugs/reply-raises-process.md) | Open | `RepliesTest`. |
| [K65](bugs/K65.md) | Open | `OpenFaultsTest`. |
| [K71](bugs/K65.md) | Open | `OpenFaultsTest`. |
| [free-keys-close-permitted-rows](bugs/free-keys-close-permitted-rows.md) | Open | `OpenFaultsTest`. |
| [same-key-update-closes-table](bugs/same-key-update-closes-table.md) | Open | `OpenFaultsTest`. |
| [listed-keys-label-whole-table](bugs/listed-keys-label-whole-table.md) | Open | `OpenFaultsTest`. |
| [consent-needless-after-restore](bugs/consent-needless-after-restore.md) | Open | No test under this name. |
| [engine-column-origin](bugs/engine-column-origin.md) | Open | `DescriptionsTest`. |
| [weaving-shows-through](bugs/weaving-shows-through.md) | Open | `OpenBugsTest`. |
| [pool-queue](bugs/pool-queue.md) | Open | `StockThreadsTest`. |
| [sessions-lost-with-key](bugs/sessions-lost-with-key.md) | Open | `SavedSessionsTest`. |
| [long-name-keeps-role](bugs/long-name-keeps-role.md) | Open | `OperationsTest`. |
| [retire-with-warden-down](bugs/retire-with-warden-down.md) | Open | `RetirementTest`. |
| [loads-of-many-tables](bugs/loads-of-many-tables.md) | Open | No test under this name. |
| load-races-warm-up | Open | No test under this name. |

## Tests that are expected to fail

`KnownIssuesTest` had let six leaks have such a test and no row. It now exempts no name, counts a name that is no literal as unlisted, and demands a test for each row of the README.
It asks none for outages and needless refusals, and the tables above show which lack one.

`adapters/jdbc/mutants` still misses some of its 34 cases ([K77](bugs/unexplained.md)): three of the 21 that [last ran](two-worlds.md#later-runs). That is a gap in a test, which [the manual](../docs/testing.md#two-worlds) states.

## Promises that had been weakened since 87e1fe6a

| Change | State |
| --- | --- |
| Three copies that all crashed serve by themselves, and promise 3 assumed that two do not go back to the last second. | The behaviour stays, and is open as unseen-rollbacks. The promise no longer assumes that. |
| A fence waits up to 93 s for a silent enforcer, from 5 s. | It stays, as the price of [reserves](reserves.md). Of the two leaks that came with it, new-plane-old-reserves is fixed, and what [rollback-in-an-outage](bugs/rollback-in-an-outage.md) left is open as rollback-outruns-writer. |
| The fence assumes things of wall clocks, and that no process is copied. | The assumptions stay, and are listed as bugs: paused-machine-keeps-lease, and the narrowed commit-deadline-by-wall-clock. |
| A framework's write to a collection that it finds by iterating has no label. | Open, in unseen-places. |
| Owners are trusted, and a service's login may be one. | Given up, as owner-login-reads-all. |
| Observing destinations, open tables and brokers of your own are exempt from promise 1. | Observing stays, with owners' approval. A fence now waits for open tables, but for open-tables-unfenced. Reads of topics with a service's login are open as K49. |
| K19, K21 to K24, K49 and K52 had become limits. | K23 and K52 are fixed. The others are known issues again. |

| Limit that was added after a find | State |
| --- | --- |
| A standby needs as many cores as its primary. | It stays. Open as busy-failover-is-slow. |
| No node is replaced for slow links while its machine is busy. | It stays, as slow-primaries. |
| A consumer waits at its first forbidden record. | It stays, as consumer-stops-in-outage. |
| A proxy can hide two enforcers. | Narrowed, and listed as proxy-hides-enforcers. |
| A value has no label before it is stored. | Listed as input-public-until-written. |
| Deadlines, leases and offsets go by the wall clock. | Gone for offsets. Narrowed and listed for the other two. |
| A waiting write holds up a tightening. | Gone, with locked-write-holds-fence. |
| A copy follows its row's member. | Narrowed, and listed as indirect-copy-follows-other-member. |

The nineteen names that had left the known issues with no fix, or a partial one, are all in the tables above but for foreign-hard-link-unchecked, whose remainder was real-path-misses-symlink.

## Fault tests that had been changed

Independent testers (models) [read the changes](changed-tests.md), and did not run them.

| Change | State |
| --- | --- |
| The promise check excuses consumers that must audit in a blackout. | **Still weaker.** See consumer-stops-in-outage. |
| `Clients.piped` tries again if statements want the pool. | Only after a time limit now. Three tests keep the old rule. |
| `TrueAnswersInFaultsTest` waits for its first answer. | It has its strictness back. |
| The stand-in's joins accept an empty payload. | **Still weaker** ([the reading](last-check.md)). |
| `TwoWorldsByKeyTest` plays six seeds for four. | Unchanged. Its floor is 3% again, which the first four seeds alone miss. |
| `HealthTest` gives a slow link 31 rounds. | The rounds are unchanged. It follows the documented rule, which is slower. |
| The stand-in waits for its first requests. | Unchanged, so no run on one machine starts cold. |
| The promise check and two tests of frozen processes have a term of 5 s and no reserves. | As strict as before. They still do not test the shipped defaults. |
| `WitnessedRootsTest`, `OldVoterTest`, `TwoDisksTest` | They have their strictness back, since dcf42ad6. |
| `SilentPeerTest` | It follows an intended change of routing. |
| Eight cores for runs with a timetable; `CrashRecoveryTest`, `SharedStreamsTest`, `FrozenExitTest` | Judged as strict. |
| `PolicyPageTest` | Stricter. |
| K81 and K82, older tests that were eased or go by the wall clock | Still [not checked](bugs/unexplained.md) by another. |

## Tests that had failed now and then

[The last check](check-of-the-release.md) has the latest runs. A few runs do not show that a rare failure is gone.

| Test | State |
| --- | --- |
| `KeyedStateTest`, with all brokers fenced | [Fixed](bugs/kafka-starved-broker-fenced.md), with `StarvedBrokerTest`. `AuthorityChangeTest` still creates a topic with Kafka's own client. |
| `StoreFaultsTest` | Traced to keepers' slow starts on a starved machine. No label had weakened. Open as [store-faults-outruns-keepers](bugs/store-faults-outruns-keepers.md). |
| `ShortRunTest`; the promise check's seeds 7102 and 7103 | Open as stalls-under-many-faults. |
| The promise check's seed 4821; `faults.json`, `tidewell.json` | Open as check-suspends-roots, roots-leaderless-under-load and K73. |
| `BrokerFailoverTest` | Open as two-brokers-stay-apart. It passed ten times in a row at loads of 120 to 200, and the cause is still not proved. |
| `DemoTest`, `PrivacyAnswersTest`, `AddedBrokerTest`, `TrueAnswersInFaultsTest`, `AbsentStandbyTest`, `WitnessedRootsTest`, `RejoiningTest` | Mended by inference before 135fd41f, and never reproduced. |
| The two worlds over long ranges | Unchanged: [35.1% answered](bugs/omitted-rows-invert.md), where a run asks for 35%. |

## Leads that had not been tried

The two fixes that had only been named are made: late-block-unreported and rewind-outlasts-log. The other leads were gaps in the evidence, and no bugs. These are known to remain:

- No fleet has run this code, so the runs that [three tenths](three-tenths.md) and [regions](regions.md) call for are still not made.
- The two worlds' long runs, their mutants and the check with real power cuts predate these fixes.
- A standby that replays across diverged logs between two crashes was never reproduced ([K27](bugs/K27.md)).
- The promise check still has [blind spots](../docs/promise-check.md#what-it-cannot-see).

The remaining leads were not traced one by one for this page.

## The numbered bugs' names

The manual and the tests now call the open ones by name. The journal keeps their numbers.

| Number | Name |
| --- | --- |
| K19 | skipped-write-unlabelled |
| K21 | lock-timeout-unlabelled |
| K22 | gaps-and-order-unlabelled |
| K24 | column-filled-before-enrolment |
| K27 | rollback-with-memory |
| K32 | whole-row-cast-refused |
| K40 | sql-stalls-at-cold-start |
| K43 | second-crash-waits-for-third |
| K44 | paused-writer-is-killed |
| K48 | mass-start-collapses |
| K49 | certificate-poses-as-adapter |
| K54 | audit-files-unencrypted |
| K58 | control-plane-rolled-back |
| K63 | async-client-refused |
| K64 | transaction-rows-share-labels |
| K65 | tombstone-blocks-permitted-rows |
| K66 | lone-crash-needs-vouch |
| K67 | dead-enforcer-leaves-gap |
| K68 | queue-label-sticks |
| K69 | queueing-appender-withholds |
| K71 | unique-miss-labels-table |
| K73 | no-lease-after-restore |
| K74 | slow-minutes-after-failover |
| K75 | control-kills-fail-requests |
