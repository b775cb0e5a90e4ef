# Compiling a change to 25,000 tables

**Problem.** On two-core machines, whose JVMs have only the quick compiler, a tightening of the 3.2 MB policy took 560 to
1,560 ms to commit and 8 to 93 ms to fence. In a profile of `Policy.next`, the YAML library had 56% of the samples, our
parser 27% and the fingerprint 13%. No one of them was enough to fix.

## Options

1. **Send an edit in place of the text.** It changes what an admin keeps under version control, and the root would still
   need the whole text for rollbacks. Not built.
2. **Our own parser for the usual subset of YAML.** Two parsers that must agree on what a policy allows. Not built.
3. **Reuse whole unchanged sections.** Adding one table would cost the full time again. Not built.
4. **Blank out unchanged stretches, and give the library the rest.** Built, as `PolicyCompiler` (427c192).

The danger in 4 is that the same lines mean something else in a new place: inside a quoted string, under another key, in
flow style. So a stretch's first and last entry stay in the text, and the rest is put back only if the library finds those
two side by side in the same section, at the same columns. Anything else, and every error, parses the whole text.
`PolicyCompilerTest` compares the two ways after random edits aimed at the stretches' ends. It passed 15,000 edits at the
first try, and runs 1,200 in the build.

| Thread CPU on a busy machine, ms | Before | After |
| --- | --- | --- |
| Compiling, warm | 253 | 34 |
| The same with the quick compiler only | 667 | 94 |
| Approvals, which now skip unchanged destinations | 30 | 3 |

Compressing the text, 30 ms, now runs beside the compiler. The admin's client keeps to one root while that answers, since
each root remembers only the texts that it was given.

**What is left.** A root's first change after it starts parses everything, in a cold JVM: about 2 s. So does a change
that drops a category or purpose from the file. Compiling the current text in the background at start-up would hide the
first, and would compete with a cold start for the CPU. Roots now do it three seconds later ([large-policy-fences.md](large-policy-fences.md)).

Enforcers had a cost of their own: after each version, the first check of each set of purposes compiled all categories
again, on a request's thread. A mask now starts from the version before. With 2,000 enforcers on one machine the median
tightening went from 397 to 346 ms, together with the fix in [fence.md](fence.md), so the gain is not shown on its own.
