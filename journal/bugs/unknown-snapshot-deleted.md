# Roots that could not read their snapshots founded a new control plane over them

**Found by** an independent tester (a model), who changed the format number in all snapshots. The roots logged one warning, came up with no
policy, and deleted the old stores.

**Cause.** `RootDisk` turned every `IOException` into "this disk is empty", and cleared away all other stores once the root served.

**Fix.** `OldStore` tells three cases apart. An unknown format stops the start before anything is deleted. Damage makes the disk
*unreadable*: it vouches for nothing, no first control plane is founded over it, and the store is set aside. If the snapshot before the
damaged one is sound, it is used, as a whole log if the entries reach far enough and otherwise as a backup.

**Cost.** Roots whose only state is damaged wait for an operator.

**Tests.** `RootDiskTest`, and `ColdStartTest.noControlPlaneIsFoundedOverStateThatCannotBeRead`.
