# A folder that was moved and started by hand lost to an older copy

It has the cause, fix and tests of [lone-backup-outvotes-copy](lone-backup-outvotes-copy.md).
