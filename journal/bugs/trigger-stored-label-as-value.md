# A trigger stored a row's label as a value

**Found by** an independent tester (a model).

**How it showed.** `INSERT INTO history VALUES (NEW.*)`, where `history` has one more text column, put the label there in place of the default.

**Cause.** `NEW.*` includes the label's column. Only values after the star were looked for.

**Fix.** Such an insert is refused unless the two label columns line up. A star over any other row is still checked only for values after it.

**Test.** `EffectsTest.aCopyOfAWholeRowPutsItsLabelInNoOtherColumn`.
