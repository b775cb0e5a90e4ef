# The seeded simulation

## The problem

Tests against real processes try a few dozen schedules, and the Spin models check a description of the code. Neither
runs `Membership` through the orders in which five roots can hear of each other. The simulation does, at about 16 ms of
CPU and 14,000 steps a seed.

## Choices

- **A small real Raft, not one shared log.** Elections, replication and joint consensus travel over the faulty network,
  and each entry's state comes from the real `Ledger`. Bugs 3 and 5 lie between Raft's configuration and the roster,
  which a shared log would have hidden.
- **The gate is modelled.** `Lease` and `Flights` use a static clock and a shared thread, on the hottest path. So the
  order of registering and checking, and draining before a hand-back, are left to Spin and the enforcer's own tests.
- **The worst schedule at each acknowledgement.** Every enforcer then delivers all that it still can, so a window of
  milliseconds is enough. Even the removal of the 1% drift margin is caught.
- **Some faults for each seed, and ambushes** that strike right after a step such as writing a founding's seed.
- **No switches in production code.** `evidence/simulation/mutants` compiles one edited file in front of the class path.

## Bugs found

All five were in rule 7. `MembershipTest` holds each one. Seeds are those of the code at the time.

1. **Acknowledged versions lost** (seeds 1946 and 3200; two in the few thousand that ran). A founding's epoch was the
   newest disk's plus one, and a pledge left no trace. With five roots, foundings that were cut short raised one root's
   epoch by two or more. The other four then founded a lower epoch without it, and committed. At the next cold start the
   stale seed outranked them. No disk had to be bad. It was first suspected while reading `ColdStart`, and the ambush on
   founders was written to confirm it. Now a root writes the epoch to disk before it pledges, and a founding takes a
   higher one than any it hears of, as ballots do in Paxos.
2. **A cold start that never ends** (seeds 134 and 280, of the first 300). One root pledged to a founding of four just
   before the fifth was heard. The others planned for five and waited for that pledge to go, while its maker waited for
   them. Now a root follows a pledge that names it and can still succeed.
3. **A newcomer that leads is never admitted** (2183, 5399). It was in Raft's configuration but not yet in the roster,
   and won an election. Only members reported being the leader, so it had nobody to ask, and no other root could have
   joined. Now it reports that it leads, and admits itself.
4. **A newcomer unseated before it served waits for ever** (1072, 4161). A replaced root restarted and took the seat
   back. Now the newcomer starts over.
5. **Members that look like a majority and are not** (3048, 3285, 11068). After such a contest Raft's configuration named
   the process that was gone, and then another root restarted. No leader could be elected, and `Membership` saw no
   reason for a cold start. Reporting Raft's configuration would have caught this one case. `LeaderWatch` was chosen
   because it covers any cause: a member restarts after ten terms without a leader while all roots answer.

Two more stalls were the simulation's own. Its Raft could only swap a voter and not add one (47, 98), and its leader
never stepped down without a majority (4581, 5785).

Nothing was found in the lease code or the audit. After the fixes, seeds 1 to 100,000 passed: 1.38 billion steps in
8 min 13 s, limited to six cores of an overloaded machine. Each of the 22 mutants is caught.

## What the model had missed

`roots.pml` contained bug 1 and passed, because it allowed five roots a single cold start and the bug needs four. With
four allowed, the search had found nothing after 49M states. With bad disks left out, it fails after 8.3M states for
five roots and 0.2M for four. `evidence/spec/check` now runs four roots with and without durable pledges, and three roots with
four cold starts and a bad disk. Five roots with several cold starts are checked only by the simulation.

## Known gaps

- `HolderClock` takes up to 20 ms either way for granularity. The drift margin covers that at the default term, but not
  at the shortest ones. This comes from reading: no seed hit it.
- A warden can confirm a batch, lose its disk and catch up before the second copy is written. The writer then counts two
  copies where there is one until the next sweep. So the simulation keeps 12 s between bad disks in a cell.
- `RootProcess` repeats the order of calls in `RootNode` and `Incarnation`, and has to follow changes to them. It leaves
  out the check for a rollback of most disks.
