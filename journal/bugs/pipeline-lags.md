# pipeline-lags

**Found by** a model that read the code. The suspicion was that what a command is first sent while a pipeline runs comes out of it with no label.

**It was mended already.** The relay between two children labels each piece with all that the command may be sent. `ChildrenTest.aRunningPipelinePassesOnWhatItsCommandIsFirstSentLater` passed with no change.
