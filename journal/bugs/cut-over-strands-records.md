# A cut-over recorded an end below acknowledged plain records

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** A plain producer was still writing and a follower was slow. Up to 3 acknowledged records lay past the cut-over,
and stopped the partition.

**Cause.** The end was the high watermark, read as soon as any one broker showed the ACL gone.

**Fix.** The command waits until every broker has applied the controllers' log past the change. Kafka's admin client cannot ask
one broker for its ACLs, but `describeFeatures` can name one, and its epoch is that broker's offset in the log. It waits twice,
since a broker shows a batch's offset before it has applied the batch's ACLs. Then an aborted record with `acks=all` gives each
partition's end, which also rules out a leader that is cut off.

**Cost.** About a second, and two offsets in each partition. A plain reader of uncommitted records sees the probe. Brokers with
`metadata.max.idle.interval.ms=0` write no next record, so there the command times out.

**Test.** `UnprovenEndTest`. It forces the lagging high watermark; no test forces a broker that lags on ACLs.
