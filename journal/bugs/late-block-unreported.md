# A record that is blocked at a batch's last check is not reported

Rank 2, open. An independent tester (a model) found one acknowledged record that was neither handled nor audited by its offset, at 927229e1 with seed 4814.
Its member had withdrawn while it waited in a batch. `Backlog.check` blocked and audited it, but under the partition's name alone, and `Delivery.runPlainly` swallowed the exception.
So `onBlocked` never heard of it. Nothing leaked.

The likely fix, not tried: let `Backlog.isCurrent` go by the same choices as `Backlog.check`, or let the latter set the record's denial with its reference.
