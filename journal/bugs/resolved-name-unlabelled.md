# resolved-name-unlabelled

**Found by** an independent tester (a model). `toRealPath`, `getCanonicalFile` and a listing's filter gave a labelled name with no label.

**Cause.** None of the three had advice.

**Fix.** A resolved path shows each link on the way, and each part that its asker did not give. A filter that is not the JDK's is shown each entry before it decides.

**Cost.** A path with a link in it costs a look at the stack. That comes first, since the guard resolves paths itself while it works out a label. **Test.** `NamesTest.aRealPathAndAFilter`.
