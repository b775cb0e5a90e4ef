# doctor-passes-175101c-brokers

**Found by** an independent tester (a model).

**How it showed.** The changelog said that `doctor` fails until the brokers are upgraded. It passed those of 175101c, and failed only those of d6bc6f4.

**Cause.** It knows an old broker by its rules for certificates, which 175101c already had.

**No change to the product.** `doctor` also passes stock brokers of the operator's own, and by their settings those of 175101c are such brokers. The changelog was wrong, and now says what is checked.

**Test.** None.
