# Two brokers waited for each other after a power cut

**Found by** the first run of the promise check's `--faults stores` (seed 4401).

**How it showed.** Every process was killed just after two needless failovers on a crowded machine. One broker came back. The other two said for four minutes that they wait for other copies to lead their partitions, and no topic flowed.

**Cause.** Each was the last leader of a partition of which the other had more, and a lead can be handed only to a broker that serves. The way out by copying was taken only while no broker served at all. 0.2.0 has the same code.

**Fix.** A node that waits so says that it is behind. Of two such nodes, the one with the lower number copies what it lacks.

**Cost.** Those partitions are copied whole.

**Test.** `EachBehindTest`.
