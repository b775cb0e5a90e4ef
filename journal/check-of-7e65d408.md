# The check of 7e65d408

An independent tester (a model) repeated [the check of 67e30b76](last-check.md) with new seeds, and ran the main job with consent.
Each run was made once, on a shared machine of 32 cores at a load of up to 220.

## Promises

The record holds all the promises of that check, with no rule eased, and three new ones:

- A batch of ten members, or what a job sends on after a scan, reaches no purpose after one of them has withdrawn.
- An SQL total of over eight consenting members is not blocked by others' choices.
- A grant under `007` does not undo the withdrawal of `7`.

## The tester's runs

| Run | Seed | Faults and steps | Deliveries | Row writes | Blocks | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| Overlapping faults | 4931 | 20 | 181,876 | 45,177 | 31,115 | No violation |
| Upgrade from the code of 135fd41f with consent in use, then faults | 4932 | 16 | 855,366 | 178,818 | 151,449 | **Failed: 889 violations, all by the earlier services** |

All 31 planted violations were caught in each. A batch counts as one delivery for each member.

The 889 are deliveries after a withdrawal: 783 of a scan that was sent on, and 106 of a batch. That is the known bug [consent-in-batches](bugs/consent-in-batches.md).
The last came at 442 s, and step 4 stopped the earlier services at 455 s. The new ones made 13,367 such deliveries across 681 choices, and none was late.
So the record sees both the bug and its fix, and upgrading the control nodes alone does not end it.

Moving the control nodes cost up to 1.1 s of traffic, the brokers none, the keepers 1.4 s, and steps 4 to 6 about 30 s. One member was erased before the upgrade and one after it.
In 4931, flows stood still for up to 45 s while faults overlapped, the reader's own among them. One of its two erasures tested nothing, as no write of her row had been acknowledged.

## The main job with 100 withdrawals a second

`workloads/consent.json` ran with seed 4933 at 1,000 requests a second. All eight faults were injected: four kills, two partitions, and restores of a root and a database.
The machine was overloaded, so only 71% of allowed requests completed. The tester read the stand-in's histories with a parser and rules of its own, which agree with the project's checker.

| | |
| --- | --- |
| Members who withdrew from two purposes | 12,010, of whom 4,000 granted again |
| A withdrawal's acknowledgement | 0.5 s at the median, and 13.9 s at most, with a partition of 12 s |
| Deliveries of a member's data to those purposes | 96,431, of which 803 were of members who chose at some time |
| Of those, after an acknowledged withdrawal | 0 |
| Acknowledged events that a consumer neither handled nor reported | 0 of 689,862 |
| Loaded rows found missing | 0, beside 125,208 reads |
| Blocks for consent, by the project's checker | 815 |
| Aggregates blocked for a member of their own, by the same | 0 |
| Needless blocks, by the same | **82** |

The five examples given of the 82 are outputs of batches of over eight members. That fits batches-block-others, where anybody's choice ends a batch.
The other 77 were not traced, and batches' outputs can explain at most 61 in all. The stand-in swallows such a block and commits the batch, so those outputs were not made.
**So this run does not show that nothing of the other members is missing.** Nor does the stand-in follow the members of such a batch beyond its consumer, or read all rows back.

## A changed test

1b84e0ce makes the promise check kill a root, and leave its disk, while another root has not been admitted again. The tester read it and did not run it.
It changes no rule of the judge, and drops only a case outside the fence's assumptions. A slow run may have fewer faults of disks.

## Not covered

Time ran out before the project's own promise check with `--consent --sidecars`, and before a repeat on later commits, which change reads of caches and the sidecar.
Apart from aggregates under consent, what the last check left uncovered still is.

## Again, after the last fixes

Another independent tester (a model) repeated the first run at 935e1670, with seed 5077. It found no violation in 336,175 deliveries under 29 faults, and caught all 31 planted ones.
The longest stall was 21 s. The project's own check was not run.
