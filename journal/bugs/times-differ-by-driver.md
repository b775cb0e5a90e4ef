# A time depended on which driver carried it

**Found by** an independent tester (a model), and the last case by reading the JDBC driver.

**How it showed.** `SqlClient`'s pool could not read 29 February 1 BC, and rejected an offset of +17:00. A pipe took both. The pool also stored any date before 4713 BC as `-infinity`.

**Cause.** Each driver converted times in its own way. The JDBC driver checks a day before it applies the era, and sends an offset as it is.

**Fix.** `Times` rounds a value to microseconds and moves it to UTC before either driver sees it. Distant years go as text, which the server accepts or rejects. The pool reads times from the server's text.

**Test.** `SameValuesTest.timesAtTheEdgesAreWrittenAndReadAlikeByBothDrivers`.
