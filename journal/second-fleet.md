# The whole fleet, with real computing

**The questions,** which one machine cannot answer, and which [a tenth hid](whole-fleet.md):

1. Do the cures for storms, slow shards and lagging consumers hold when 1,800 instances share 64 shards, and one machine in twelve is starved by its host?
2. Which rate holds now that services compute under the barriers, and what fills first above it?
3. What do a tightening and the deaths of a broker, a primary and a machine cost at that size?

The scripts are rehearsed on 14 machines first, and the commit on a tenth.
