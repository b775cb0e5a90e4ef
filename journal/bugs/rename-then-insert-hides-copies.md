# rename-then-insert-hides-copies

**Found by** an independent tester (a model). It is a part of [K26](K26.md).

**How it showed.** A table was copied, renamed, and then only inserted into. Giving the new name a category listed no earlier copy, and ads read the copy as public.

**Cause.** The search learned of renamings from flow counts, and only reads count them.

**Fix.** It also reads the names that guards and `pmesh sql enrol` put in the registry. A column goes by each name of its table.

**Cost.** Each search lists the registry's labels of databases.

**Test.** `CopiesTest.renamingsThatOnlyTheRegistryKnowsAreFollowed`, and the first test of `EarlierCopiesTest`. Each shows the copy missing without the key.
