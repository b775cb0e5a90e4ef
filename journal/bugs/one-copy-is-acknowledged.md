# Brokers of a user's own acknowledged a record that was on one disk

**Found by** an independent tester (a model), by reading `Durability` and `KafkaDoctor`.

**How it showed.** Kafka's replication factor and `min.insync.replicas` both default to 1. Writers took such a topic, the doctor passed it, and `pmesh kafka create` made one. The loss of one disk then loses acknowledged records.

**Cause.** The rule had only the two settings that a power cut needs. The doctor had a second copy of it for brokers with the mesh's certificates, which left out `flush.messages`.

**Fix.** `TopicNeeds` is the one rule of writers, the doctor and `create`. Every partition needs two replicas, and the topic `min.insync.replicas=2`. Neither does alone, since Kafka lowers that setting to a partition's replicas.

**A cluster of one broker** can do no better, and is what people develop on, so it passes and the doctor says what that means. An option for this was not taken: it would be copied into production.
So the danger is a larger cluster that looks like one, with its other brokers down. They are counted through the topic's replicas, through the list of fenced brokers, and from what the process has seen before.

**Left.** With brokers before 4.0 or a client before 4.1, a process that starts while all brokers but one are down takes a topic with one replica until a minute after another is back.
On the brokers that pmesh starts only the doctor looks, as there only an operator can make such a topic. The topic of groups' offsets is not examined.

**Test.** `StockCopiesTest` grows unmodified Kafka from one broker to two, and stops the second.
