/** Producers that label each record, and consumers that check each one at its hand-over. */
package dev.pmesh.kafka;
