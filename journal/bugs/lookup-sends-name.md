# lookup-sends-name

**Found by** a model that read the code. `InetAddress.getByName(faith + ".example")` sent a faith to the name servers, and so did a connection that was then refused.

**Fix.** Woven code that holds data may resolve `localhost` and hosts that the policy names. Any other look-up is checked against `net:resolver`. Listed clients are left alone, since they resolve the mesh's own hosts.

**Cost.** A host that code names and the policy lists only by its address needs its name listed. **Test.** `LookupsTest`, with a hosts file for the name servers.
