# two-entries-one-peer

**Found by** the developers (models), who listed it as known.

**How it showed.** A faith that went to a cache under its name came back public under its address, or under a new name.

**Cause.** Marks were kept by the policy's entry alone.

**Fix.** A plain socket's sends also raise a mark for the address and port that were reached, and its reads join that mark. It lasts until the sender's entry is `emptied`.
A new address waits out the notice only if another entry that remembers fits its port. One that is added later comes with a version, at which readers load the marks again.

**Not taken.** Joining just a connection's own two names misses two host names. Having readers resolve the other entries puts DNS into reads, and misses prefixes.

**Left.** Two addresses of one server, and peers that an adapter calls by a service's name.

**Cost.** Two commits of the roots for a category's first send to each address, and two seconds if another entry fits. Peers behind one proxy share their labels unless they are `stateless`, and so does a server that inherits an address. Keys of former addresses stay in the registry.

**Test.** `ExitsOpenBugsTest.oneServerHasOneMarkUnderItsNameAndItsAddress`, which was expected to fail before, and `PeerLabelsTest`.
