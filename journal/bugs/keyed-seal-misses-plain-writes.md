# keyed-seal-misses-plain-writes

**Found by** an independent tester (a model).

**How it shows.** A client with no guard sets a field that a public hash has already. Ads then read the new value as public. The same holds for an S3 object that it replaces with the old size and metadata. Listings also show the names of its keys, under the label of the guarded writes alone.

**Closed for counters.** The script left 0 for a checksum, and gave that to a string whose checksum no longer fitted. It now checks and writes the CRC-32C of each value of up to 32 bytes. The format is the same.

**Open for the rest.** None of these was built or timed.

| Option | Why not |
| --- | --- |
| A checksum of long strings in the script | Lua makes several calls for each byte, on the server's one thread. `sha1hex` is fast, but cannot check the CRC that a `SET` has left |
| A digest of a collection in its note | Each `HGET` would read the whole collection |
| The note under the key's name, and the collection under a hidden one | A plain `HSET` would fail, which closes it. But each `SET` over a collection, and an operator's `DEL`, would leave members' data where nobody looks |
| A digest in an object's seal | It must be known before the body, and a range cannot be checked against it. An ETag is no digest under KMS or for parts |
| Listings without unlabelled keys | Spring's `clear()` deletes what `KEYS` shows, and is how a cache gets rid of them. S3 would take a request for each key |

A seal has no secret, so none of them stops a client that means to forge one. The server's credentials do, and the doctor checks those.

**Tests.** The `aPlainClients...` cases of `KeyLabelsTest` and `ObjectLabelsTest`.
