# copied-file-is-nobodys

**Found by** an independent tester (a model).

**How it showed.** A copy that `cp` made of her file reached ads after her withdrawal.

**Cause.** Its label had purposes and no category, and so was nobody's.

**Fix.** A file with no stamp has unknown members, unless `subjects` says `none` of its place.

**Cost.** Such files reach no purpose under `consent`.

**Test.** `ForeignFilesTest.aCopyHasUnknownMembersUnlessItsPlaceHasNone`.
