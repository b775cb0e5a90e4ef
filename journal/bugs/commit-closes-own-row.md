# commit-closes-own-row

**Found by** an independent tester (a model).

**How it showed.** One transaction inserted a member with a faith, as any JPA `save` does. From then on ads could scan no column of the table. The earlier release allowed that.

**Cause.** [A write raises its zone](write-does-not-raise.md), and a commit gives the zone's label to the rows that it wrote.

**Fix.** A zone keeps apart what it has read from what it gained only by giving a value. The end of a transaction gives a statement's own rows only the former.
This had been dropped because a zone could not tell the two apart. It can, since even a read whose label it already has is offered to it.

**What failed.** Two things passed for reads: a parameter that the same zone had set, and a miss in the cache of labels' texts, whose loader uses a future.

**Left.** An inner zone, and one that reads back from the heap what it stored after the write, still close their own rows.
An inner zone starts with its outer zone's label and cannot tell how that came about, and the heap's copy of a given faith looks like any other. To guess would let a secret decide a commit unseen.

**Tests.** `GivenValuesTest`, `ProfilesApplicationTest`. `ownRowsStayOpenIfAnInnerZoneCommitsThem` is expected to fail.
