# two-entries-one-peer

**Found by** the developers (models), who listed it as known.

**How it showed.** A faith that went to a cache under its name came back public under its address, or under a new name.

**Cause.** Marks were kept by the policy's entry alone.

**Fix.** A plain socket's sends also raise a mark for the address and port that were reached, and its reads join that mark. It lasts until the sender's entry is `emptied`.
A new address waits out the notice only if another entry that remembers fits its port. One that is added later comes with a version, at which readers load the marks again.

**Not taken.** Joining just a connection's own two names misses two host names. Having readers resolve the other entries puts DNS into reads, and misses prefixes.

**Second fix.** An HTTP sink has its origin's host and port for an address. So it shares its mark with other sinks there, with sockets that name them, and with what an observer sent before the origin was declared.
A category's first send to each origin takes the notice, since the policy does not say where sinks are. Peers with a certificate have only its one name.

**Left.** Two addresses of one server, or an HTTP sink's host under another name. Nothing that a client sees tells those from two servers on one port, and sharing marks by port would join all caches and all of HTTPS.

`PeerLabelsTest.oneServerAtTwoAddressesHasOneMark` is expected to fail.

**Cost.** Two commits of the roots for a category's first send to each address, and two seconds if another entry fits. Peers behind one proxy share their labels unless they are `stateless`, and so does a server that inherits an address. Keys of former addresses stay in the registry.

**Test.** `ExitsOpenBugsTest.oneServerHasOneMarkUnderItsNameAndItsAddress`, which was expected to fail before, `PeerLabelsTest` and `OutsideContractTest.oneOriginHasOneMarkUnderTwoSinksNames`.
