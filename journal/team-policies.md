# A policy of several files, and approvals that last

**Problem.** An approval was bound to the bytes of one change to one version. With twenty teams in one file, any team's commit voided everybody's approvals, even one that only moved a line.

## Where the files are joined

| Option | Outcome |
| --- | --- |
| The roots store each file | No. History, rollback, edits, backups and the console would all need a new format, and a rule that spans teams (`never`, a declassifier) still needs the whole. |
| `include:` in a main file | No. Every new team edits that file, and a forgotten line drops a team's rules. |
| Later files override earlier ones | No. A team could loosen another's rule by naming its file `zz.yaml`. The owner would still be asked, but a review of that file would not show it. |
| The command joins a folder into one ordinary text | Chosen. No stored format changes. It costs the files' comments in `policy show`. |

The text is written anew from each file's tree, since splicing lines fails on indentation, JSON and anchors. It breaks lines where the files do, so the roots' errors can be traced to a file and line.

## When an approval may carry over

| Option | Why not |
| --- | --- |
| The same edits | "Religion may go to ads" was approved when one ad service existed. Adding a second needs no approval while religion is still barred, and would then get it unseen. |
| The same reasons | The same case: the reason names the purpose, not the services. |
| The same edits, reasons and flows gained | A sink can turn `stateless`, or a declassifier's service into a carrier, and no flow of the diff changes. |
| No commit since has needed this owner | Sound, but the privacy team approves nearly every new service, so two teams' new services would void each other. |
| Edits, reasons, flows gained, and the rules that they rest on | Chosen, as `Gist`. |

The rules that count are all categories of the owners who are asked, those that the edits name, their ancestors, whatever names one of those, the entries and sources of every place that is edited or gains a flow, and `consent`.
[An edit of `consent` or of an observer](bugs/approval-outlived-its-safeguard.md) rests on more.
That errs towards asking again: an owner's other category counts even if the change has nothing to do with it. A kind of rule that `Gist` does not know counts whole.

**Used once.** Open, apply, close: the gist is then as it was, and the old approval would open it again. So the ledger keeps the names of the rules that an approved change edits, and drops the approval at any commit that edits one.
For the same reason, no approval carries over in roots that may have gone back.

**Taken back.** Any commit used to end an approval that its owner regretted. Now one lasts a week, and `pmesh policy unapprove` ends all of an owner's. Naming one change would miss an approval whose gist differs today and returns tomorrow.

**Waivers** still die with their version, because they rest on the flows recorded until then.

A tightening computes no gist, and so waits for no diff. Roots of earlier builds drop all approvals at each commit, so nothing of this is written before the format `approvals` is 2.

`GistTest` tries all pairs of 24 changes. Where an approval holds, the enforcers' own check must find no flow that the change did not open before. One of its expectations was wrong at first: a new service that may have the raw
category anyway gains nothing from a declassifier, and rightly leaves its approval alone.
