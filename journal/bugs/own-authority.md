# A company's certificates did not work with the database

Found by an independent tester (a model).

**How it showed.** With an RSA key the server never counted as started. A subject with other fields, or in another order, could not log in.

**Cause.** The launcher's connection took every key for EC, and `pg_ident.conf` matched one form of subject.

**Fix.** The algorithm comes from the key. The map takes one CN and one OU in any order among other fields, and knows escaped commas, so no value can pass for a role.

**Cost.** None.

**Test.** `OwnAuthorityTest.aDatabaseTakesRsaKeysAndSubjectsWithOtherFieldsInAnyOrder`.
