# template-restore-unseen

**Found by** an independent tester (a model).

**How it showed.** On three copies, a running guard missed that its database was replaced by an older template copy, and served weaker labels.

**Cause.** Such a copy keeps every id that the stamp had.

**Fix.** The stamp has the database's own id too.

**Cost.** One look at the catalog when a statement is planned.

**Test.** `TableIdentityTest.aCopyFromATemplateHasAStampOfItsOwn`.
