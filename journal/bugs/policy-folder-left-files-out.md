# A policy's folder was read without some of its files

Found by an independent tester (a model), before any release.

| Folder | What happened | Now |
| --- | --- | --- |
| `équipe.yaml` and `èquipe.yaml` under `LC_ALL=C`, or any two names that the locale cannot spell | Java read both names alike, and one text replaced the other. `lint` said "valid". | Both are read. |
| A broken link to a team's folder | It had no `.yaml` ending, so it was passed over. | An error names it. |
| A loop of links in a hidden folder, such as `.venv` | The command failed with a bare path. | Hidden folders are not entered, and any other loop is explained. |

A team's missing destinations and categories count as a tightening, so `apply` would have blocked that team's traffic with nobody asked. `PolicyFolderTest` has each case.
