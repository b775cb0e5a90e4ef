# A source for a field inside a lake column labelled nothing

**Problem.** With `lake.dw.t.about.faith` under `sources`, marked `absent`, an analyst could select `about.faith`. The plug-in looked up only the names of whole columns.

**Fix.** A column takes every source whose name goes on from its own, by an index that is made once for each list of sources. So copies that exist already follow too, and so does a field that was renamed.
The whole column gets the label, as the lake keeps none for a field.

To note each field's name in the table's labels would have missed earlier copies, and made the labels of a wide nested column grow with each column that is filled from it.

**Not mended:** a copy still misses a source that is given only under a name which its origin got later. A copy knows its origins by name alone. To know them by id needs a new stored format, and to rewrite all copies at each renaming reads every table's labels.

**Test.** `TrinoTest.aSourceForAFieldLabelsItsColumn`.
