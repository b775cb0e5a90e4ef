# K54

**Found by** the developers, and listed as known.

**How it showed.** A proxy on a control node's machine opened the console's plain HTTP, and `/metrics`, to all who reached the proxy.

**Cause.** The console went by the peer's address alone.

**Fix.** The request must also name a loopback address or `localhost`, and have no header that proxies add. That also keeps out a page whose host name
was pointed at the machine.

**Still open.** A proxy that rewrites the host and adds no header, or a bare TCP relay whose client names `localhost`, looks like a local browser.
Audit files are still not encrypted, and any client may still list a database's schema.

**Cost.** A local scraper that uses another name for the loopback address needs a certificate.

**Test.** `JsonApiTest.aRequestThatAProxyPassedOnIsNotFromTheNodesOwnMachine`. `AuditCellTest.whatAStolenDiskTellsOfARecord` shows the files.
