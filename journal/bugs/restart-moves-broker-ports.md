# A new sidecar had other addresses for the brokers

**Found by** an independent tester (a model).

**How it showed.** A client that does not bootstrap again dialled dead ports for good.

**Cause.** Each broker got a random port.

**Fix.** Each gets the address 127.128.0.0 plus its id, with the sidecar's one Kafka port, and the sidecar listens there from its start. Ports that are derived from ids could collide with those of databases and other sidecars.

**Test.** `TruthfulBrokerTest.theBrokersHaveTheSameAddressesUnderTheNextSidecar`.
