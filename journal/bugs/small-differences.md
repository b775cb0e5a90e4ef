# Six smaller differences from PostgreSQL, of which two are mended

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** asyncpg could not connect (quoted-encoding), and long lists of parameters failed (many-parameters).

**Cause.** asyncpg sends `client_encoding` as `'utf-8'`, with the quotes. For the second, see
[parameter-limit](parameter-limit.md).

**Fix.** Punctuation around the name is ignored, as in PostgreSQL. The other four are open: copy-generated, reinsert-tree,
early-tag and script-typo.

**Cost.** None.

**Test.** `AsPostgresTest.encodingMayComeInQuotes`. The open ones are expected failures there and in `OpenFaultsTest`.
