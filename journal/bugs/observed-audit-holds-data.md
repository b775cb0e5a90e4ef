# observed-audit-holds-data

**Found by** the developers (models), who listed it as known.

**How it showed.** An observing service wrote to a folder that was named after a faith. The record of that unlisted exit had the folder's name, and so did its counts and the trail of whoever read it back.

**Cause.** A label belongs to a request, and not to a string. So nothing told a configured address from one that was made of a member's data.

**Fix.** What the process had before any request cannot be a member's data. `ExitNames` takes the words of its environment, arguments, system properties and Spring settings at its start. Every record and count passes it.
An unlisted host, command or path is spelt out as far as it has only such words, and reads `(unlisted)` from there. Ports and commands on the `PATH` stay.

| Option | Why not |
| --- | --- |
| A keyed hash of each name | `policy observed` could no longer say what to list |
| The name only if public code has used it too | A cache that only requests use would never be named, and a request's own input passes for public |
| The hash in the audit, and the name in the process's log | It moves the data to a place with more readers |
| Renaming the exit itself | All such peers would share one label, and lose it once they are listed |

**A wrong guess.** The first verdict was that no fix exists, as any report that names a configured address names the others too. That looked only at the moment of use.

**Left.** The roots' registry, which only services read, keeps an observed peer's label under its real name.

**Cost.** A name that is only in the code or in a file of its own gets advice in the report, and no lines. Its finding stays until the report is asked only for the time since the cure. No allowed request pays anything.

**Test.** `ExitsOpenBugsTest.theRecordOfAnObservedExitHoldsNoData`, which was expected to fail before, and `ObservedExitsTest` for names that are settings.
