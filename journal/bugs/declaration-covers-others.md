# declaration-covers-others

**Found by** the authors of the guard, and listed as a limit.

**How it showed.** During a public load, another session refilled a column from a faith. The load's end opened that column.

**Cause.** `Loader.end` opened every column that had become untraced, whoever had filled it.

**Fix.** The migration's own transaction opens its columns, in `pmesh.follow_own`, and only if its session presents the declaration. A retyping gets there by its tripwire, and `OperatorSessions` before each commit. `Loader.end` opens nothing.

**The second fix.** Any live declaration also covered writes that were made while a table's triggers were disabled. Row security still runs then. So it turns away an operator who presents none of that table's live declarations (`pmesh.require_declared`).
A role with `BYPASSRLS` passes that, as it does all else.

**Cost.** Under `pmesh sql write`, a column that is added with values, or loses its expression, needs a vouch, since nothing runs in that transaction.

**Test.** `OwnersMigrationsTest.aDeclarationCoversOnlyTheSessionsThatPresentIt` and `alsoWhileTheTriggersAreOff`.
