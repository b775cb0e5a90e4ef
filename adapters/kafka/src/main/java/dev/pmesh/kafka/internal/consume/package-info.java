/** Polls, checks, hands over and commits. */
package dev.pmesh.kafka.internal.consume;
