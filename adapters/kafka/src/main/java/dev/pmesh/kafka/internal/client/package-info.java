/** Kafka's own clients, as the adapter makes and sets them. */
package dev.pmesh.kafka.internal.client;
