# A restore brought back an approval that was used or taken back

Found by an independent tester (a model).

**Problem.** Approve a loosening, back up, run `policy unapprove`, restore: `policy apply --resume` took the loosening, in the owner's name. Suspended roots ignored an approval's gist, but still matched its exact digest.
An approval that had been used, and whose change had been undone, came back in the same way.

**Fix.** Roots drop all approvals and waivers when they suspend. Owners can give them again before the resume.
Where a witness suspends running roots, that happens only once the format `approvals` is 2, since an earlier build's log may have a resume that rests on one, and must replay as it ran.

`RestoreTest` and `PendingApprovalsTest` cover the two ways to suspend. A volume that is rolled back with no witness still brings an approval back, like all else on it.
