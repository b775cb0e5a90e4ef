# Any service's certificate could read every topic

**Found by.** It was a known limit at 175101c.

**How it showed.** A stock consumer with the certificate of `ads` asked for the adapter's server name, and read a faith with no check and no audit record. Earlier, any adapter could also shorten a topic's retention.

**Cause.** All adapters share one principal. The adapter shares its process and key with the application, which can send the same bytes.

## What is fixed

- **Settings.** Services have `DESCRIBE_CONFIGS` in place of `ALTER_CONFIGS`, and an operator runs `pmesh kafka create --changelog`. A hook that let only unlimited retention through came first, but could not tell a changelog from any other topic.
- **Topics that the policy closes.** Each record is read under its topic's source too, so a service that may not have that source may have no record of it. `pmesh kafka acls` lists such a topic's readers, and the brokers deny the fetches of all other certificates.

| Option for the denial | Why not, or why |
| --- | --- |
| A principal for each service, with Kafka's own ACLs | Topics times services for every topic, and Kafka has no prefixes of principals, which the policy's names need. |
| Deny only the services that the policy bars | A certificate of a service that was removed, or never named, would read on. |
| List the readers of every topic | Each new service would wait for an operator, even where no broker can protect anything. |
| **List the readers of each topic from which some service is barred** | A commit is still allowed, since it gives no record and its group may have other topics. |

**Cost.** A barred consumer no longer skips and audits such a topic record by record. It gets one audit record for each version of the policy, and its offsets wait. After a loosening or for a new reader, it waits until the ACLs follow.
A fetch costs one more look-up for each topic, and none if no topic is closed. Brokers of your own ignore these ACLs.

## What no broker can know

- **Who calls.** Code that poses as the adapter sends the same bytes with the same key.
- **Whether a write's label is true.** Every service may write public data to every topic, so no write can be denied by its service, and a record that holds a faith under a public label looks like any other.
- **Which records of a mixed topic a service may have, from ACLs.** The policy lets `ads` have the public ones.

A broker could know the last by being an enforcer. That was weighed and not built. It would hold a lease and every member's choices, so the brokers would stop with the roots and join each fence.
It would unpack, filter and pack each batch for each reader, where it now sends the stored bytes. And a released adapter would take the gaps for compaction, and commit past records that a late broker had wrongly withheld.
Give a sensitive topic a source, or keep a service's key from its program with a sidecar in a pod.

**Tests.** `ClosedTopicsTest`, `TruthfulBrokerTest.aTopicThatTheBrokersKeepFromItsServiceIsEmptyAndComesOnceItIsOpened` and `AccessTest.anAdapterCannotChangeATopicsSettingsAndAnOperatorCan`. Kafka's `OpenBugsTest` shows the mixed topic, and is expected to fail.
