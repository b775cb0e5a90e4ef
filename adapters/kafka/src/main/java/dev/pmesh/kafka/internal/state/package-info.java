/** Keyed state, and the changelog that keeps it. */
package dev.pmesh.kafka.internal.state;
