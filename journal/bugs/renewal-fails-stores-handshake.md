# A renewal failed a store's own connection

**Found by** [the promise check](../check-of-the-release.md), with seed 4821.

**How it showed.** The step that loads a dump could not connect, and the server logged "bad signature". The step has one try, so the database stayed empty for four minutes, and nine flows stalled. Nothing leaked or was lost.

**Cause.** That store's certificate was renewed 14 ms before the server's line. A store connects to its database by the driver's own files, and the driver reads the key and the certificate apart. Services take a checked pair from memory, and are not affected.

**Fix.** `Endpoint` connects again if an attempt fails and either file was replaced meanwhile. The check is unchanged.

| Not taken | Why |
| --- | --- |
| The services' pair from memory | It also brings their rules of trust and their two seconds of delay. A keeper must reach its own server even if that is revoked. |
| A private copy of each pair | A killed keeper would leave keys in the temporary folder. |

**Left.** An attempt that lies wholly between the replacement of the two files still fails, if the renewal is paused there. So can the programs that get those files by name, such as `pg_basebackup`.

**Cost.** Two `stat` calls for each connection of a keeper.

**Test.** `EndpointTest`, whose server only hangs up and renews. It failed without the fix. No test brings about the torn pair itself.
