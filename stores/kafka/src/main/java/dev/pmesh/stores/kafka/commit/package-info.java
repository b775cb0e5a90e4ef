/**
 * Group commit for Kafka's broker. Every append to a partition is also copied to one journal, whose
 * syncs all partitions share. A copy counts toward an acknowledgement once the journal has it, and
 * a start writes the journal back into the partitions. The design is in journal/group-commit.md.
 */
package dev.pmesh.stores.kafka.commit;
