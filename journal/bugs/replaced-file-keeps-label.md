# replaced-file-keeps-label

**Found by** an independent tester (a model).

**How it showed.** A write to a copy raised the readers of its original. A public file that was moved over a labelled one got its label.

**Cause.** A copy shared its original's `Contents`, and a move joins the labels of both names.

**Fix.** A copy has `Contents` of its own.

**The move** was mended by storing the label [with the file](K18.md). A stream on the old file finds the old label by its descriptor. Where a file takes no attributes, the name still keeps the label.

**Test.** `ReadBackTest.aCopyDoesNotRaiseItsOriginal` and `aPublicFileThatIsMovedOverOneWithALabel`.
