# A consumer replayed its partition on the word of a cut-off leader

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** Restarted transactional consumers committed 380 outputs for 240 inputs, with no warning.

**Cause.** Offsets were committed with no leader epoch, so a new client took the old leader's metadata. The offset lay past its
end, and `auto.offset.reset` went back to the start.

**Fix.** Offsets carry their epoch, and Kafka's own reset is off. `Positions` applies the setting only where the group has no
offset. Expired records are logged as an error. A position past the end stops its partition if it has an epoch, and otherwise
waits, since only the epoch tells a lost log from an old leader. The epoch also keeps a `rewind` from asking such a leader.

The epoch must be that of the last record before the offset, or a later one. An earlier one makes Kafka report a truncation that
never happened. So each seek takes the epoch of the record that it goes to.

**Cost.** A seek takes one more round trip. A running consumer whose topic is deleted and made again may stop, where it used to
start from the beginning.

**Test.** `PositionTest.aCommitNamesTheLeadersEpoch`, `aLogThatHasGoneBackStopsItsPartitionUntilARewind`,
`anOffsetPastTheLeadersEndIsNotReset` and `afterExpiredRecordsTheOldestThatIsLeftComes`.
