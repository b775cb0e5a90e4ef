# Settings could give up an acknowledged record

**Found by** an independent reviewer (a model), in the manual.

**How it showed.** The adapter and the sidecar took `acks=0` and `acks=1`, under which a leader's crash loses what it has acknowledged. Unmodified brokers also acknowledge before their disks have a record.

**Cause.** `acks` was among the settings that are passed on as they are.

**Fix.** The adapter refuses any `acks` but `all`, by name. A sidecar cannot refuse a setting at its program's start, so it asks the brokers for `all` whatever the program chose.

**Cost.** A producer that chose `acks=1` must drop that, and then waits for the copies.

**Topics that do not sync.** Unmodified brokers acknowledge before their disks have a record, unless a topic has `flush.messages=1`. The adapter now reads a topic's settings, and refuses a send unless it has that and no unclean elections.

| Option | Outcome |
| --- | --- |
| Fail the send's future, as Kafka does for a topic's errors | Not taken: a producer that never looks at its futures would lose every record in silence. |
| Have the adapter change the topic | Not taken: services have no right to change settings, and the change slows the topic's other writers. |
| Throw a refusal that names the command | Chosen. A handler's input comes again, so nothing is lost. |

The check runs inside Kafka's `send`, after the topic's metadata. So a wrong password, a missing topic and `max.block.ms` behave as before.
The first version made its admin client on the sender's thread, and a tester showed that each send then failed while the bootstrap name did not resolve. It now asks on a thread of its own, and keeps its last answer.

**Cost.** On Kafka's defaults a guarded service sends nothing until an operator has changed its topics, which then sync each write. A hosted Kafka that forbids the setting can only be read. One request a topic each minute, and so a change for the worse is seen up to a minute late.
A service that only observes is logged and not refused, since observing must change nothing. No power was cut: the claim rests on Kafka's documentation of the setting.

**Tests.** `SettingsTest.anAcknowledgementThatACrashCouldUndoIsRefused`, and Kafka's `StockBrokersTest`.
