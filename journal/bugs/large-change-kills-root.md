# large-change-kills-root

**Found by** the developers (models), who listed it as known.

**How it showed.** Three large previews had [ended a node](previews-kill-node.md), and commits, approvals, waivers and shadow runs compiled their texts with no bound at all.

**Fix.** Owners' calls share the previews' room. Admins' have one of their own, so that nobody else can hold up a tightening. A text that outgrows its room runs alone, and one that could outgrow the heap is refused.

**A slip.** The first version failed a repeated rollback whose target's text was gone, since it measured that text first. `AdminApiTest` showed it.

**Left.** An admin's and an owner's text that each outgrow their room can still meet.

**Cost.** A root with 384 MB takes 8M characters, where comments alone could have made it 16M.

**Test.** `EarlierCopiesTest.aRootRefusesToPreviewWhatItsHeapCannotHold` and `PreviewRoomTest`.
