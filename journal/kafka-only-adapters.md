# Brokers that answer only the adapter

## Problem

Brokers knew a client by its certificate alone. A stock `KafkaConsumer` in `ads`, with the certificate that `ads` has anyway, read every
religion record with no audit, and `doctor` passed. The author is not hostile and has only forgotten a wrapper. So the broker needs some
sign that a stock client does not give by accident. It need not be a secret.

## Options

Only the first two were built. The others were weighed against Kafka 4.4's source.

| Option | For | Against |
| --- | --- | --- |
| A server name in the TLS handshake, read by a principal builder | Same port and certificates. No cost after the handshake. An old broker ignores it. | A class in the broker. A proxy that routes by server name cannot be used. |
| A certificate that only adapters hold | Needs only Kafka's own mapping rules. | One more folder to hand out and renew. |
| ALPN in place of the server name | Leaves the name to proxies. | A principal builder gets the `SSLSession`, which does not have the protocol. |
| `client.id` | Trivial. | It comes with each request, after the principal is built, so it needs an authorizer of our own. A setting can copy it. |
| SASL with a well-known password | Stock brokers. | The principal is then the SASL user, so any plain peer could be the adapter. |
| SASL with a secret in the control plane | Stock brokers. | A second listener, a new address in every service, and a secret to rotate. |
| A port for adapters | Stock brokers. | A stock client gets the same address from the environment. |

The brokers that `pmesh` starts take both signs. A company's own take the certificate.

## Which side gets the new name

The first plan gave the adapter a new principal and left `User:service` to stock clients. Closing would then have been a last step that an
operator could forget, and stored ACLs would have kept the door open. It is the other way round: the adapter keeps `User:service`, and a
service without the sign becomes `User:plain:NAME`. A new broker is closed with the ACLs it already has, and adoption's rule for plain
writers covers a service's stock producer with no new code. The price is an order: services first, then brokers.

## The upgrade, tried

A cluster and a service of the previous release, with one send every 20 ms and keyed state. Then `pmesh kafka acls`, a new service, and the
three brokers in turn. The old service sent 392 records and the new one 1,964. None failed, all arrived, and the slowest send took 267 ms.

The doctor's stock client is answered by one broker only. So it also runs a service's subject through each broker's mapping rules, and in
that run it named exactly the brokers that were left.

## Brokers with logins of their own

Managed Kafka takes neither our certificates nor a class in the broker, so no application that used it could adopt the mesh. There the adapter now logs in as the application did.
The brokers then cannot tell it from a stock client. The agent can: it lets only the adapter's clients connect, which it knows by an object in their settings that no text can stand for.
Other programs are kept out by ACLs and by who has the password, and `doctor` says so.

The first draft reused the rule that removes ACLs which the policy no longer calls for. With a user's own principal that would have taken away the service's rights to every topic outside the policy. So on such brokers nothing is removed unasked.

[Stock brokers can lose a transaction's marker](bugs/lost-markers.md). Neither guard was built:

| Option | Verdict |
| --- | --- |
| After each end, ask each partition with `describeProducers` whether the transaction is still open, and end it again | One more round trip for each partition. It does not help if the producer dies meanwhile, which is just what a power cut does: its successor knows neither the partitions nor the outcome. |
| Write each outcome to a topic first, for the successor | A second transaction log, on brokers that do not sync it. |
| **Refuse by name** | Chosen. A blocked commit aborts, so an aborted record that is delivered is a leak, and there is no switch. |
