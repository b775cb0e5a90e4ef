# Observing before enforcing

**The problem.** Models tried three real Spring applications as a new user would. None could have been shipped, since the mesh could not be tried without blocking.
`policy shadow` only judges counts again, and showed nothing for five calls that a new source would have blocked.

**The rule.** `Destination.check` still decides by the rules. Where `Judge` would block, it asks whether the destination observes, and then audits and allows.
Adapters ask the rules first and the gate only about what those forbid, so the contract's test of an observer passed for all eight with no change to that code.
What cannot be traced goes through `Gate.observeUntraced`, from the places that refused it.

## Auditing first

| Option | |
| --- | --- |
| A record for each transfer | Each would wait for two disks, on event loops too, since checks give their verdict at once. At 390 bytes a record, one observed flow of 10,000 a second is 340 GB a day on each warden. |
| A third outcome that completes later, as a block does | Every adapter would have to hold data back and keep its order |
| Counts only | They are sent seconds later, and die with the process |
| **One record stands for a flow for a minute** | Chosen. A flow is its two ends, label, rule, trail and version. The next record is written after 30 s, so only the first transfer waits. |

Only the last was built. The wait can outlast a lease or a version, so the judge looks at both again after it.

## Work in no zone

A zone that is made for one call loses what the call reads, as the thread goes on without it. Raising the whole process would give every request that label, and fill the report with false findings.
So the task is put in one zone that all such work shares, and that rises with every other zone. `Gate.zone` knows it by one comparison, which is also what ends it at the fence.
`GuardedAppender` does not do that, because any thread may log.

## Unlisted exits

A block names them `file:(unlisted)`, since a path may be data. A report with that name cures nothing, so an observation has the address, the command or the folder. Owners approve that with the key.
An unlisted peer gets a mark under its own name, which a later entry takes over. Such an exit may serve any purpose, so every `never` counts every observing service.

## SQL

Giving an untraced statement every category is simple, but a trigger that only sets `updated_at` would close its table to all readers for good. So the server is asked which tables the transaction has locked.
Locks alone miss a function that catches an error, since that frees them, so the counters of scans are compared too. Which rows were written is not known, so the whole table takes the label, as after a write with no key range.
A failed transaction answers nothing, so an error has every category.

**A wrong guess.** It seemed safe to leave every adapter's own look at the rules strict. Two of them took "forbidden" for "cannot be there": the end of a transaction did not label rows that their table may not hold,
and a forbidden column did not raise its writer. Both dropped a label in a table that observes. They now ask `letsThrough`, and three cases of `UntracedTest` fail without that.

## What those who enforce pay

`JMH InFlight.checked -t 1 -prof gc` on a quiet machine, three runs each in turn, around the commit "Let a destination observe before it enforces". The differences are within the noise.

| ns | Before | After |
| --- | --- | --- |
| A send's check, with no allocation | 81, 88, 88 | 84, 87, 104 |
| A transfer in flight, with 88 bytes | 107, 122, 130 | 118, 113, 110 |
