# child-pipeline-unchecked

**Found by** an independent tester (a model).

**How it showed.** A faith that was fed to the first child of `startPipeline` reached the last one's file for ads, or left an allowed file with no label.

**Cause.** Each child's input knew only its own builder.

**Fix.** The first child's leads to all the others, and each is checked and labelled.

**Cost.** A check for each child at each write.

**Test.** `ReadBackTest.theEndOfAPipelineIsCheckedAndLabelled`. It failed without the fix.
