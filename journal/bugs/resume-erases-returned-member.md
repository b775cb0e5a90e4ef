# resume-erases-returned-member

**Found by** an independent tester (a model), who compared roots that had recovered random histories with roots that had lost nothing.

**How it showed.** A member was erased, came back by a grant, and later withdrew from that purpose. After an import of withdrawals and a restore, she counted as erased again. The next `erase --again` or `sql vouch` would have deleted her new rows.

**Cause.** A resume replays the audit's choices, also those that the backup has. An import's withdrawals are not remembered, so the roots doubt every older grant that meets a refusal. The erasure took effect again, and the grant that had lifted it did not.

**Fix.** A resume leaves out an erasure that a later grant has lifted, if she is already back from an erasure and has no grant left to clear. The roots' own rules are unchanged, since old logs must replay alike.

**A wrong guess.** Leaving out the erasure and the grants before it was not enough. A replayed withdrawal from before it makes the remembered erasure take effect again too.

**Test.** `RecordedChoicesTest.anErasureThatAGrantHasLiftedIsNotMadeAgain`.
