# A local cluster with expired certificates hung in `up`

Found by an independent tester (a model).

**How it showed.** `up` waited five minutes, and `status` said "General OpenSslEngine problem".

**Cause.** Any certificate that existed was used, and nothing looked at its dates.

**Fix.** Loading an expired certificate fails and names the date. A local cluster renews its own in the last tenth of their life, and leaves another authority's alone.

**Cost.** Nodes that run for a year with no `up` are still neither renewed nor warned of.

**Test.** `OwnAuthorityTest.anExpiredCertificateIsNamedAndItsAuthorityRenewsOnlyThat`.
