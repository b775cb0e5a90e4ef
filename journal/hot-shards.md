# The hot shards

**The question,** which one machine and a tenth of the fleet both hide: why do the shards of `tastes` fall behind on [the whole fleet](second-fleet.md)? The smallest cluster that can say has four of them, with their real 72 writers and 45 readers, and real round trips.
