# declared-write-checks-wrong-name

**Found by** an independent tester (a model).

**How it showed.** `sql write` let religion into a table for ads, because a service of that name was a carrier.

**Cause.** `Loader` looked up the bare name.

**Fix.** It uses the table's qualified name, as guards do.

**Cost.** None.

**Test.** `TableIdentityTest.aDeclarationIsCheckedAgainstTheTableAndNoServiceOfItsName`.
