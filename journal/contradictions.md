# Nine contradictions in the manual

An independent reader (a model) listed what the manual promised at 135fd41f, and found nine places where two pages disagreed. Each was settled by reading the code and its tests. Nothing was run for this, and no code changed.

| | One page said | Another said | What the code does | Settled |
| --- | --- | --- | --- | --- |
| 1 | A source's new category is acknowledged once each process that may hold a copy has stopped, or an owner waives that. | Restart them afterwards. The waiver is gone. | Such a process [carries the category](process-label.md) on all its work until it restarts. No clock judges it, and no option waives it. `EarlierCopiesTest.dataThatAServiceHoldsGainsTheCategoryUntilItsProcessRestarts` | The promise now says so. It has lost a waiver, and an assumption about clocks. |
| 2 | Dropping a table discards its labels. | They are kept. | They are kept in `pmesh.absent`, and rows that return get them. `RestoredTablesTest` | The promise now says so, which is stronger. |
| 3 | Every block is on two disks before its effect is visible. | A log line's block on an event loop is audited afterwards. | Until the record is durable, `Exits.outcome` gives an event loop a refusal, and never a block or an audit id. `EventLoopTest.aPlainExitThatIsBlockedOnTheLoopIsRefusedAtOnceAndAuditedLater` | The promise stands. Both pages now call that a refusal. As with any refusal, a crash can leave it with no record. |
| 4 | Reads from peers wait or are refused after a second without the roots. | What peers were sent lasts on the reserve. | `PeerMemory.heldBy` goes on with a copy that the reserve covers, and a sender waits for such readers. A process with no such copy needs the roots. `PeerMemoryTest.aReaderGoesOnWithoutTheRootsAndStillHearsOfTheNextRise` | The policy's page was wrong, and is mended. |
| 5 | Upgrade the services and then the command; or, in the promise check, the services under load and then the brokers. | Brokers come second. Stop all services, and enrol before they start. | A database serves the guards of one format, and only the new command can migrate it. The check's `Upgrade` migrates under running services, which then fail closed until they move. | The page on operations follows the changelog. The check's page says that its order is a test, and no procedure. |
| 6 | An open result leaves out a group that is hers alone, and a sum of few members ends with 40001. | A result with groups ends with 40001, and any sum goes on. | The first. `WithdrawnMembersTest.aGroupThatIsHersAloneIsLeftOut` and `aTotalOutlastsAWithdrawalOnlyIfItIsOfMoreThanEightMembers` | 0ec81624 had already mended the JDBC page. |
| 7 | A variable that outlives its scope has a label. | The guard of exits cannot see one. | It has its label, in a later zone and after the enforcer has closed. The weaver's `OpenBugsTest.aVariableThatOutlivesItsScope`, and `VariablesAtExitsTest` | The line about exits was older than [the fix](bugs/K14.md), and is gone. A scope behind an interface stays in [unseen-places](bugs/unseen-places.md). |
| 8 | The only way down is a correction. | An erasure deletes tombstones, and her keys read as absent. | An erasure removes values and labels together, so no value is read under a lower label. A lookup of her key no longer has her row's label. `Erasure` first stores that as a declassification. `WithdrawnMembersTest.erasureRemovesHerRowsAndTombstonesAndCanBeRepeated` | The promise now speaks of stored values, and names the erasure. |
| 9 | All that is stored has a version, and a test keeps a sample of each. | Some entries are bare numbers, or have no sample. | The second. | The page keeps the promise that all stored data opens whole. It lists the values with no version apart, with the rule that none changes in place. |

Two of these narrow a sentence that was never true, since the code cannot meet it as it stood.

- **8.** To keep her tombstones would keep her key and her categories, which an erasure exists to remove. It needs an admin and no owner, where a correction needs both.
- **9.** To add versions would change released formats. The missing samples could be added, and have not been, so nothing tests that those formats stay readable.

## Assumptions that were bugs

The promises also called three things out of scope, or assumed them away, that the README lists as bugs: places in memory with no label, what SQL reveals with no label, and two disks that go back to the last second.
They now point to the known issues. The assumption that only one disk of three is bad at a time stays, as it was at 87e1fe6a.
