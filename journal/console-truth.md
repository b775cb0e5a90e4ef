# A console that is wrong in silence

## The problem

With its node frozen, the console showed a green "version 4 in force" for 95 s after version 5 was applied. An export after a search
"since 1m" lacked 24 of the 59 records shown and had 27 others. Each page was right when it was drawn. Nothing said when it stopped being so.

## Choices

**Silence.** A timeout on the status request was the obvious cure. But a status waits for every node, so one frozen peer makes it slow,
and aborting early would hide the answer that names that peer. The page instead keeps a clock of its own since the last answer, and lets the
request run on.

**Exports.** Sending the form's fields again was the fault: ages move, and the form can change without a search. The server now returns the
times that it resolved, and the page exports the search that it drew. With no "until", the end is the moment of asking or the newest record
found, whichever is later, because records carry another machine's clock.

**Another caller in the same tab.** Clearing each view would have to be remembered for every new view. The page reloads when its caller changes.

**Lines behind boxes.** A layout library would route them, but the page has no build step and loads nothing from elsewhere. Since boxes stand in
columns, it is enough that a line crosses each column level, in a gap. A test walks over 400 lines of seeded maps.
