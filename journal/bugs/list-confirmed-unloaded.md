# list-confirmed-unloaded

**Found by** an independent reviewer (a model), in PostgreSQL's manual.

**How it showed.** With a TLS file that the server could not reload, a keeper confirmed a revocation, and the stolen key still logged in.

**Cause.** The keeper asked `SHOW ssl_crl_file`. The server shows the new value, keeps its former TLS setup, and only logs that.

**Fix.** The keeper also reads what the server has logged since the signal, and confirms only if the reload did not fail. Servers now log in the C locale.

**Not taken.** Checking the files first, which guesses at the server's checks. Logging in with a revoked key needs one that every keeper holds.

**Left.** A server whose log is sent elsewhere, as by `logging_collector`.

**Test.** `ListsInForceTest.noListIsConfirmedWhileTheServerCannotReloadItsKey`.
