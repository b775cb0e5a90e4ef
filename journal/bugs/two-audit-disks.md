# two-audit-disks

**Found by** the developers (models), who listed it as known.

**How it shows.** Two disks of a cell are lost at once, and with them the records of the last half second, which had yet to reach the third.

**Why it has no fix.** Let a record be confirmed once some set of disks has it. The loss of exactly those disks loses it, whatever the set is. So only the number can change.
With all three, one slow or dead warden would turn every block and declassification into a refusal, against the promise that one failure costs only time. To bear both one dead warden and two lost disks takes three disks of four or more, and then three losses do the same.

**What bounds it.** Repair copies a record to the third disk in about half a second, `audit_repair_lag_seconds` shows when it is late, and `pmesh status` fails beyond ten seconds.
