# shared-buffer-drops-label

**Found by** a model, from the manual's list of what the guard cannot see.

**How it showed.** One request began to parse a labelled file with Jackson. The next took a faith from the parser's buffer, with no label. A shared buffer on the way out already kept its label.

**Cause.** `nextToken` looks like a question, so it stamped nothing.

**Fix.** A call of a library's object that has a `Reader` or an `InputStream` stamps it, if labelled data was read meanwhile.

**Its cost.** One small object for each such call.

**What is left.** A parser that only a framework calls, as through `MappingIterator`, is in [unseen-places](unseen-places.md).

**Test.** `SharedParsersTest`.
