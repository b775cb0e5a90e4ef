# Model-checking the fence

## The problem

The seven rules had been checked with a fixed set of roots. Rosters and cold starts had not, and they are
where Raft's own proof stops applying, because a root may come back with less than it confirmed.

## Choices

Spin was chosen over TLA+ because Debian packages it, so CI needs no download. `evidence/spec/check` runs two models.
Splitting them is sound because the only thing that `fence.pml` assumes, one log that loses no acknowledged
entry, is what `roots.pml` checks.

The first `fence.pml` had a delayed grant on both levels and roots that started one by one. It had not
finished after 100 s. Three reductions made it finish:

- Only grants with the old floor are tracked, since only they can let a forbidden flow through.
- Grants are delayed on the lower level only. Both levels run the same code.
- Two replacements in a row are checked without the enforcer, by asking that the warden never holds the old
  version after the acknowledgement. With the enforcer, that case too was stopped after 100 s.

## Results

The rules hold in 15.5M states with one replaced root. Cold starts hold with three roots and
with five (7.3M). Each of 17 removals fails, at least one for each rule.

Two of the removals show that parts of rule 7 are needed which are easy to take for caution:

- `WITHOUT_7_ADMISSION`. A newcomer that serves as soon as its own admission is committed lets its
  predecessor and one lagging root form a majority under the old roster. It must wait until a majority
  without itself names it in their grants.
- `WITHOUT_7_COLD_QUORUM`. A cold start by a mere majority can meet an acknowledged change only on the one
  disk that came back old. So it needs all three roots, or four of five with data.

## A bug that the bounds hid

The five-root case allowed a single cold start, to keep it small. The [simulation](simulation.md) then found a loss that
takes several in a row: a seed written by an interrupted founding outranked a later group's log. With four roots, no bad
disks and room for four cold starts, the model shows it too (`WITHOUT_7_PLEDGE`). A bound that makes a model finish can
also make it pass.

## Reserves

`reserve.pml` is apart from `fence.pml`, since a fence waits for both kinds of grant and neither depends on the other. It holds in 331,000 states, and each of its eight removals fails.
Its first form had no process for time, and held with five of the removals. That is what they are for.

## What the models leave out

Clock drift, a Raft group's inner elections, more than one bad disk at a time, and the messages by which
founders agree. The seeded simulation runs the production code for those that it covers.
