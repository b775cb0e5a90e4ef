# template-restore-unseen

**Found by** an independent tester (a model).

**How it showed.** On three copies, a running guard missed that its database was replaced by an older template copy, and served weaker labels.

**Cause.** Such a copy keeps every id that the stamp had.

**Fix.** The stamp has the database's own id too. The first try put that in the stamp's first part, whose changes guards take for migrations. A test that only compared stamps passed, and the tester's script did not.

**Cost.** One look at the catalog when a statement is planned.

**Test.** `TemplateRestoreTest`.
