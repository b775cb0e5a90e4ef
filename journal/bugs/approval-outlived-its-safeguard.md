# An approval outlived the safeguard that its owner saw

Found by an independent tester (a model), before any release.

**Problem.** Some edits need an owner only once another rule is in force. Put before an approved change, they needed nobody, and left its gist alone.

| Approved | Then, with no approval | Result |
| --- | --- | --- |
| Religion may go to ads, which from now on needs `opt_in` | `subjects: {people: none}` | The table's rows are nobody's, so no choice holds them back. |
| A service only observes | The entry of an ad network's sink is removed | The sink had blocked religion. Unlisted, it is only observed. |

In the other order, each second step needs the owner.

**Fix.** `Gist` counts all subjects for a change that edits `consent`, and all services and sinks for one that edits an observing service. To count them always would have let any two teams' new services void each other.

**Why it was missed.** The test of all pairs asks only whether a category may go to a listed place. `GistTest` now has both cases, each beside one that still holds.
