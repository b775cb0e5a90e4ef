# engine-takes-first-shard

**Found by** an independent tester (a model).

**How it showed.** On a cluster of several shards, `pmesh query serve` took the first with no word, so a count was of one shard.

**Fix.** It needs `--shard` or `--warehouse` there.

**Test.** `ServeCommandTest`.
