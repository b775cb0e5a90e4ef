# An old disk could lead, or pass for the one that left

**Found by** the keepers' simulation. A change of a timeout made seed 59 lose a commit, and I first blamed that change. But the code before it lost commits too, in 5 of 15,000 seeds, where the test plays 1,000.
Each needs a copy that comes back on an old disk.

| Cause | Fix |
| --- | --- |
| A copy voted, and restarted on an old disk before it was told that it had won. It then led. | Only the process that voted takes the lead. |
| A question of a process that had left reached its heir after those of its successor. The heir then took the old farewell for the latest. | `Lives` remembers every life that another has followed. Brokers share this. |
| The heir had not met the life in between, which had taken part in a later term. | A confirmation counts only from an heir that is in no later term than the farewell. |

The last two are my reading of traces of states, and were not tried apart. With all three, 80,000 seeds lose nothing, and writes resume in each.

**Cost.** A copy that stops while it is behind the newest term must catch up before it votes.

**Tests.** `RulesTest` has one for each row, and `SimulatedNetworkTest` now also plays three of those seeds.
