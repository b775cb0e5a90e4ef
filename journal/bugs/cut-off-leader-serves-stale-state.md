# Keyed state opened on the end that a cut-off leader told

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** A changelog's leader lost its peers. 4 of 36 openings read an old value as public, and a later write lost 49
acknowledged ones.

**Cause.** The end came from `listOffsets`, which any broker answers that believes it leads.

**Fix.** Opening writes a record with `acks=all` and reads up to it. The record is in a transaction that is aborted, so it needs
no label and no new format, and a compacted topic takes it. Asking a majority of brokers for the leader was rejected: each one's
metadata may be behind. The partition is first read to the end that it tells, so that one with a bad record gains no probe at each
try.

**Cost.** A transaction and two offsets at each opening. A state cannot be opened while its partition takes no writes.

**Test.** `UnprovenEndTest`. A leader with too few copies in sync stands for one that is cut off, which needs no firewall and no
race.
