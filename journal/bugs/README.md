# Bugs

One file for each bug that was worked on after 175101c: who found it, how it showed, its cause, the fix, its cost and its test. Names such as `K80` are
from a list of the bugs that were known at that commit. The open ones are in the [known issues](../../docs/known-issues.md).

Commit 3a39c74 is not a fix from this list. It brings in, whole, the work on 0.2.0 that was finished before the list was made, and whose own commits
(checked as ad11d7b9 and 0615ed11) are not in this history. Every commit after it only fixes bugs.
