# A change of authority under running stores

## The problem

The manual's three steps for changing the certificate authority worked for the control plane and the adapters, and cut off Kafka
and PostgreSQL at the second. Both read their certificates once. Only our own TLS had ever been tested through a change.
Reading the steps again found a third fault: `pmesh cert`, which step 2 suggests, wrote a `ca.pem` with one authority and so undid step 1.

## Brokers

Kafka can reload its stores when an admin alters a listener's settings. That needs an admin's connection at the moment when connections
are in doubt, and the key would have to be in a file of Kafka's. An `SslEngineFactory` over the same `Credentials` as everywhere else
follows the folder with no call at all.

## Databases

PostgreSQL reloads on SIGHUP, and insists on owning its key, so it runs from copies. `pmesh up` leaves no process of ours beside it.

| Option | Verdict |
| --- | --- |
| Tell the operator to restart | A primary's restart is an outage for each of three steps. |
| A JVM that supervises each server | Another JVM's memory for each, and every fault that kills "the database" would hit the wrong process. |
| **A shell loop that the server's launcher forks** | Chosen. It compares checksums twice a second and ends with the server. |

The loop must not be the server's child, since the postmaster takes an unknown child's death for a crash. It is forked twice.
