# What was taken out to leave only fixes

**The problem.** Independent testers (models) found some 150 bugs in 135fd41f, so the next release was to mend and do nothing else. Work that mixed fixes with features and tuning already existed.
Its single commits were lost, and it is one commit, 0ec81624. Commits that older entries name between 135fd41f and that one, such as 0abfaf50 and 7e65d408, were its steps.

| Option | Outcome |
| --- | --- |
| Drop it, and redo its fixes | Not taken: six leaks and a loss of commits would have come back. |
| Keep all | Not taken: each feature is more to break, and one brought a format. |
| Keep it, and take out each feature in a commit of its own | Chosen. Reverting such a commit brings the feature back. |

| Commit | Takes out |
| --- | --- |
| f12a4459 | `database_hosts`, and format 2 of `cluster.json`, which no release wrote |
| 213a6871 | The systemd unit and the Kubernetes manifests |
| fd6c9871 | [Pipelined reads that go together](pipelined-sql.md#reads-that-go-together) |
| 8d4a3773 | Tuning of the sidecar's memory, the compiler and futures' marks |
| 4847f75b | [Tuning of arrays' stamps and the table of cells](agent-cost.md#the-third-round) |

`route:unzoned` and sources by a request's path went too, once [each](bugs/unzoned-unlabels-rabbit.md) had [leaked](bugs/hidden-method-skips-route-source.md).

**What it cost.** The run that held 120,000 requests a second had the first and the third, so that figure is not this code's.

**A wrong guess** was that its fixes were safe because they had passed the tests. Three independent testers (models) were aimed at it for 45 minutes, and found 27 bugs, most of them in that work.
