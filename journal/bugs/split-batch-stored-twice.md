# A sidecar's death stored a large batch twice

**Found by** an independent tester (a model). It is [split-batches-not-known-as-repeats](split-batches-not-known-as-repeats.md), and remains open for topics that take only about 1 MB.
