# declaration-covers-others

**Found by** the authors of the guard, and listed as a limit.

**How it showed.** During a public load, another session refilled a column from a faith. The load's end opened that column.

**Cause.** `Loader.end` opened every column that had become untraced, whoever had filled it.

**Fix.** The migration's own transaction opens its columns, in `pmesh.follow_own`, and only if its session presents the declaration. A retyping gets there by its tripwire, and `OperatorSessions` before each commit. `Loader.end` opens nothing.

**Left.** No code runs when triggers are disabled, so any live declaration for a table still covers writes that were made while they were off.

**Cost.** Under `pmesh sql write`, a column that is added with values, or loses its expression, needs a vouch, since nothing runs in that transaction.

**Test.** `OwnersMigrationsTest.aDeclarationCoversOnlyTheSessionsThatPresentIt`.
