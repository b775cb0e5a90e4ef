# From a tenth of the fleet to three tenths

## The first question

At 40,000 requests a second, a tenth of the fleet [failed](a-tenth-with-pipelines.md#the-third-run) by refusals while hosts withheld a third of single machines, and an emit took 34 ms.
Calls now avoid slow instances, upserts share commits, and emits have a shorter path. One machine has neither that network's cost for a packet nor such neighbours.

So: does a tenth now hold 40,000 on about 200 cores, and what does an emit wait for there?
