# Telling histories apart

**Problem.** Roots and holders compared bare editions. Roots whose disks went back repeat those, so one commit hid the loss, and a tightening was fenced but never obeyed.

| Option | Outcome |
| --- | --- |
| The epoch with the edition | A rollback repeats epochs too |
| A jump to the time of day at each cold start | Rests on wall clocks |
| A random id for each leader | Sound, but the list grows with every election |
| A random id for each cold start | Chosen. By rule 7, only a cold start can lose a commit |

The founding's id was already random. The directory lists where each stretch ended, so wardens judge their enforcers without asking the roots.

Three parts are needed, and `histories.pml` fails without each: the id, the stretch's end, and that a holder with a lost position installs nothing.
Without the last, a delta with the right number gives it a valid position and the wrong contents. With all three the model holds in 39,606 states.

**Left.** A resume accounts for lost positions by its edition, which is the time of day, or past the edition that suspended the roots. A later proof beyond that suspends them again.
Roots [wait for each cell](awaited-wardens.md) after a cold start. The simulation runs this code, but rolls no majority back.
