# show-after-rollback

**Found by** an independent tester (a model).

**How it showed.** After a rollback, `policy show` left out the sources that were kept, and `diff` and `apply` rejected its text.

**Cause.** The kept sources went into the compiled rules alone.

**Fix.** `Amendment` writes them into the earlier text, with the purposes and retired categories that they name, and the version is compiled from
that. It edits lines, so comments stay, and parses the result to see that it says what is wanted. If not, as for JSON, it writes the whole text from
the rules.

**Cost.** A rollback parses its text up to three times. A file cannot retire a purpose, so one that a kept source names is declared again. A rollback
that is already stored keeps its old text; roll back to it to get a whole one.

**Test.** `RollBackTextTest`, with four layouts, and `EarlierCopiesTest.textOfARollbackHasTheSourcesThatItKept`.
