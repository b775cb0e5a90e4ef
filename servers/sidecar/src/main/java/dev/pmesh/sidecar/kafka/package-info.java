/** Kafka's wire protocol between the program's stock clients and the brokers. */
package dev.pmesh.sidecar.kafka;
