# A tenth of the fleet, with pipelined SQL

## The question

At 87e1fe6a a tenth of the fleet held 22,000 requests a second. SQL failed first, with 30% of the cores idle, as statements waited for one of eight blocking connections.
Since then a statement by key takes one round trip, and services pipeline them. One machine cannot say whether that was the limit: it has no network delay, no slow neighbour, and too few cores for 182 instances.

So: with three copies of each shard, on about 200 cores, what rate holds now, and what fails first above it?
