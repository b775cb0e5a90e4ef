# replaced-file-keeps-label

**Found by** an independent tester (a model).

**How it showed.** A write to a copy raised the readers of its original. A public file that was moved over a labelled one got its label.

**Cause.** A copy shared its original's `Contents`, and a move joins the labels of both names.

**Fix.** A copy has `Contents` of its own.

**Open.** The move. Dropping the name's label afterwards would take it from a stream that is open on the old file and has not read yet, as that finds its label by name.
A needless block would become a leak. That is by reading; it was not tried. A cure needs each stream to be tied to its file when it opens.

**Test.** `ReadBackTest.aCopyDoesNotRaiseItsOriginal`. The open part is `aPublicFileThatIsMovedOverOneWithALabel`.
