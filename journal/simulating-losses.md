# Simulating rollbacks, revocations and single choices

**Problem.** The simulation had no cells, so nothing in it could be rolled back unseen, and its checker judged editions but not what must stay in them. The rules against a lapse were tested only by models and a few runs of real processes.

| Option | Outcome |
| --- | --- |
| Add the faults to the runs that exist | Every seed would change its meaning |
| Host the real warden's and desk's classes | They have threads and files |
| **A further run for each seed, with the real ledger, lease code and sifting of choices** | Chosen. A warden's disk and its few lines of bookkeeping are modelled |

A rollback strikes only if most wardens have a later edition, which is what the promise needs. Wardens then return up to eight terms late, and each root dates its records by its own stepped clock.

| Rule removed | First seed that shows it |
| --- | --- |
| Awaiting wardens; hearing their positions; a stretch's end; the resume's edition | 6 |
| Most wardens, in place of one | 13 |
| Waiting out forgotten reserves | 1184 |
| A revocation's edition; its directory before that edition; its recall | 15; 1498; 31 |
| The order of one member's choices; their replay | 33; 3465 |

These are from a run of all 47 mutants, each of which was caught. The replay's had first been caught at seed 19, on earlier code; why it now takes longer was not looked into.

**What was wrong in the checker.**

- It first asked the wardens' memory which revocations must return. The mutant that breaks recall empties that memory too, and survived 3,000 seeds.
- It took a suspension of empty roots for a fault, in 12 of 6,000 seeds. A warden that the lost roots awaited had shown them its position, which is harmless.
- In seed 810 of an older run it read the clock of a dead process whose host was suspended. The model sets such a clock to the end of the suspension at once, so a deadline seemed not to have passed.
  Such commits were first left out. They are now judged by the host's boot clock. Adding the rest of the suspension to the reading would not do, as that gives the time at which it began. The case is rare: the first 3,000 seeds meet it once, past the deadline.

**Not covered.** Erasures, a second cell, an excused or late cell, a second control plane with a policy, and a rollback with an old disk of the lost time.
