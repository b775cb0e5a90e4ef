# The whole fleet, with consent

**The questions,** which one machine cannot answer:

1. Do 1,800 instances with 15 million choices, and 100 more a second, work at all? No fleet has run with consent.
2. Do [the cures for hot shards](hot-shards.md) hold among all the other tables?
3. Which rate holds, and what fills first above it?

A tenth rehearses the scripts first.
