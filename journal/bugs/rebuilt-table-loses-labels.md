# A table that was rebuilt under another name lost its columns' sources

Found by an independent tester (a model).

**How it showed.** `CREATE TABLE t_new (LIKE t)`, enrolment, `INSERT ... SELECT`, and a renaming to `t`. Ads then read a renamed column of `religion` as public, and rows under a floor too.

**Cause.** A table met its namesakes at enrolment and at an operator's insert, and not when it took their name.

**Fix.** It meets them at a renaming too, if it has rows that no guard wrote. `pmesh.copied` lists such tables. One that only guards filled has the labels in its rows.

**Cost.** The rebuilt table is read under the old one's high-water label until corrected, as rows may have risen between the copy and the renaming.

**Test.** `RestoredTablesTest.aTableThatIsRebuiltUnderAnotherNameKeepsItsColumnsFormerNames`.
It was not run without the fix. The finder's script now passes.
